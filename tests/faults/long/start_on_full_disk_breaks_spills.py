"""One node restarts while its disk is full, and XFS has no room for a directory. Once there is, queries must spill again.

The control frees the space before the restart. (Needs root and xfsprogs.)"""

import asyncio
import os
import sys
import time

from disks import small_disks
from lib import ask, verdict

LOAD = (
    "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 400000) g"
)
QUERY = "SELECT count(*) FROM (SELECT repeat(v, 12) FROM t GROUP BY 1) g"

with small_disks("xfs", 320, [8], "--query-memory-mib 16") as c:
    assert asyncio.run(ask(c, 1, LOAD, 90)) == []
    c.fill(8)
    c.kill(8)
    if os.environ.get("CONTROL"):
        c.free(8)
    c.start(8)
    time.sleep(3)
    c.free(8)
    time.sleep(20)
    assert not (problems := c.wait_healthy(60)) and len(c.running()) == 8, problems
    answers = [asyncio.run(ask(c, i, QUERY, 60)) for i in (1, 2, 8)]
sys.exit(verdict("400000 through each node", answers, answers == [[["400000"]]] * 3))
