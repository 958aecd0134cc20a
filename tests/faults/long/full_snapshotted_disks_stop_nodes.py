"""After a snapshot, btrfs needs room even to overwrite a file, as ZFS always does. Two such disks fill. Their nodes must
stay up, restart, and say why they take no writes. With room again they must hold their share: two others are then wiped.

The control takes no snapshot. (Needs root and btrfs-progs.)"""

import asyncio
import os
import shutil
import subprocess
import sys
import time

from disks import small_disks
from lib import ask, verdict

FULL, CONTROL = (7, 8), os.environ.get("CONTROL")


def insert(keys, before=lambda: None):
    for k in keys:
        before()
        assert (answer := asyncio.run(ask(c, 4, f"INSERT INTO t VALUES ({k})"))) == [], answer
        time.sleep(0.25)


with small_disks("btrfs", 320, FULL) as c:
    assert asyncio.run(ask(c, 4, "CREATE TABLE t (k int PRIMARY KEY)")) == []
    for i in () if CONTROL else FULL:
        subprocess.run(["btrfs", "-q", "subvolume", "snapshot", c.disk(i), f"{c.disk(i)}/snapshot"], check=True)
    insert(range(20), lambda: c.fill(*FULL))
    c.kill(8)
    c.start(8)
    insert(range(20, 40), lambda: c.fill(*FULL))
    assert len(c.running()) == 8 and not c.exits, c.exits
    assert asyncio.run(ask(c, 8, "SELECT count(*) FROM t")) == [["40"]]
    print(findings := [text for kind, texts in c.status(1).items() if kind in ("problems", "notes") for text in texts])
    assert CONTROL or any("8" in text and "disk is full" in text for text in findings)

    c.free(*FULL)
    assert not (problems := c.wait_healthy(60)), problems
    insert(range(40, 50))
    c.kill(*c.members)
    for i in 5, 6:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    assert not (problems := c.wait_healthy(60)), problems
    count = asyncio.run(ask(c, 8, "SELECT count(*) FROM t"))
sys.exit(verdict(50, count, count == [["50"]]))
