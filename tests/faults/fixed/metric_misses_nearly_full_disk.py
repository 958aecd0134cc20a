"""Another program fills a node's disk, so that it takes no segments. `disk_trouble` must say so, as `status` does. It needs
root."""

import re
import sys
import time
import urllib.request

from disks import small_disks
from lib import verdict


def trouble(c):
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{c.port + 2 * c.step + 8}/metrics").read().decode()
    return int(re.search(r"^leasegrid_disk_trouble(?:{})? (\d+)$", metrics, re.M)[1])


with small_disks("tmpfs", 120, [8]) as c:
    assert trouble(c) == 0
    c.fill(8)
    deadline = time.monotonic() + 30
    while not (got := trouble(c)) and time.monotonic() < deadline:
        time.sleep(0.5)
    sys.exit(verdict(1, got, got))
