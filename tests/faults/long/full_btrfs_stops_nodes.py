"""Another program fills two of eight disks, which are btrfs. Their nodes must stay up, and writes must go on.

The control is XFS. FULL='1 2 3' fills three voters. (Needs root, btrfs-progs and xfsprogs.)"""

import asyncio
import os
import sys
import time

from disks import small_disks
from lib import ask, verdict

FULL = [int(i) for i in os.environ.get("FULL", "2 3").split()]

with small_disks("xfs" if os.environ.get("CONTROL") else "btrfs", 320, FULL) as c:
    assert asyncio.run(ask(c, 4, "CREATE TABLE t (k int PRIMARY KEY)")) == []
    answers = set()
    for k in range(20):
        c.fill(*FULL)
        answers.add(str(asyncio.run(ask(c, 4, f"INSERT INTO t VALUES ({k})", 3)) or "saved"))
        time.sleep(0.25)
    got = len(c.running()), answers
    print(*c.exits, sep="\n")
sys.exit(verdict("8 nodes run, and all inserts are saved", got, got == (8, {"saved"})))
