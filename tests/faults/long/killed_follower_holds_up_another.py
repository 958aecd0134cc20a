"""Followers are killed at any moment of their first rounds, while another is paused and resumed. That one must go on."""

import glob
import random
import signal
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import cluster, verdict


def goes_on(archive):
    count, end = len(glob.glob(f"{archive}/hours/*/rounds/*.json")), time.monotonic() + 30
    while len(glob.glob(f"{archive}/hours/*/rounds/*.json")) < count + 2:
        if time.monotonic() > end:
            return False
        time.sleep(0.1)
    return True


def outlasts_others(first, command, archive):
    for _ in range(6):
        if not goes_on(archive):
            return False
        for _ in range(60):
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as second:
                time.sleep(random.random() ** 2 * 0.6)
                first.send_signal(random.choice([signal.SIGSTOP, signal.SIGCONT]))
                second.kill()
        first.send_signal(signal.SIGCONT)
    return goes_on(archive)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    archive = f"{c.root}/archive"
    assert cli("backup", f"{c.root}/backup", "--url", c.url(1))[0] == 0
    command = [BIN, "archive", "follow", archive, "--url", c.url(1)]
    with subprocess.Popen(command) as first:
        got = outlasts_others(first, command, archive), cli("archive", "list", archive)[1]
        first.kill()
    sys.exit(verdict("more rounds, of one chain", got, got[0] and "any moment from backup 1" in got[1]))
