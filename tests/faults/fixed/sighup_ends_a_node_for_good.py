"""SIGHUP, which certificate hooks send to PostgreSQL, must leave a node serving.

The control sends nothing."""

import os
import signal
import sys
import time
from pathlib import Path

from lib import cluster, verdict

signal.signal(signal.SIGHUP, signal.SIG_DFL)  # as under systemd, even if this runs under nohup
with cluster("--memory-mib 256 --row-cache-mib 8") as c:
    if not os.environ.get("CONTROL"):
        c.procs[8].send_signal(signal.SIGHUP)
        while 8 in c.running() and "reloaded" not in Path(c.root, "node-8.log").read_text():
            time.sleep(0.05)
    problems = c.exits or c.wait_healthy(120)
sys.exit(verdict("it runs", problems or "it does", not problems))
