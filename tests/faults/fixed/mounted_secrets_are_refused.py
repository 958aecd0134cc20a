"""Kubernetes under `fsGroup`, and systemd's LoadCredential, give root's files mode 440, where no chmod can be done.
A node must take those, as PostgreSQL does, and still refuse files that are open to others. (Run it as root.)

The control leaves out the modes that let a group read."""

import glob
import os
import sys
import time

from certificates import log_in
from lib import cluster, verdict

NOBODY = 65534
expected = {(0, "400"): True, (0, "444"): False, (0, "660"): False, (NOBODY, "440"): False}
if not os.environ.get("CONTROL"):
    expected |= {(0, "440"): True, (0, "640"): True}

with cluster("--memory-mib 256 --row-cache-mib 8") as c:
    runs = {}
    for owner, mode in expected:
        for path in glob.glob(f"{c.secrets}/*"):
            os.chown(path, owner, NOBODY)
            os.chmod(path, int(mode, 8))
        c.kill(8)
        c.start(8)
        while 8 in c.running() and log_in(c.url(8)) != "in":
            time.sleep(0.05)
        runs[owner, mode] = 8 in c.running()
sys.exit(verdict(expected, runs, runs == expected))
