"""Three of eight disks are full, so loads fail. One of those nodes restarts, still full, and `status` is healthy for a
while. CONTROL=1 restarts a node that has room. It needs root."""

import asyncio
import os
import sys
import time

from disks import small_disks
from lib import ask, verdict

RESTARTED = 1 if os.environ.get("CONTROL") == "1" else 8

with small_disks("tmpfs", 160, [6, 7, 8]) as c:
    assert asyncio.run(ask(c, 2, "CREATE TABLE t (id int PRIMARY KEY)")) == []
    c.fill(6, 7, 8)
    time.sleep(7)
    assert not c.status(2)["healthy"]
    c.kill(RESTARTED)
    c.start(RESTARTED)
    problems = c.wait_healthy(10)
    load = asyncio.run(ask(c, 2, "INSERT INTO t SELECT generate_series(1, 120000)"))
    assert "53100" in load, load
    sys.exit(verdict("not healthy, since a load fails", problems or "healthy", problems))
