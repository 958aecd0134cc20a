"""A voter dies for good, while whichever node leads crashes every 3 s and is started again at once. The voter must be
replaced after 5 s (docs/control.md), but each leader begins that wait again. In the control no leader crashes."""

import os
import sys
import time

from lib import cluster, verdict

with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    dead = next(node["id"] for node in c.status(1)["nodes"] if node["voter"])
    c.kill(dead)
    for _ in range(10):
        time.sleep(3)
        status = c.status(c.running()[0])
        if status.get("leader") and os.environ.get("CONTROL") != "1":
            c.kill(status["leader"])
            c.start(status["leader"])
    voters = [node["id"] for node in status["nodes"] if node["voter"]]
    sys.exit(verdict(f"five voters without node {dead}", voters, len(voters) == 5 and dead not in voters))
