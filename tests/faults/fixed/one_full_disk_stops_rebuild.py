"""Two of eight nodes die, while a third has a nearly full disk. A segment that has lost two shards has two nodes to go
to, and at least one has room. So it must get its fifth shard after 5 s. Instead the tablet's whole rebuild stops, even
for segments that do not need the full disk.

With CONTROL=1 that disk has room. Needs root, for a small file system."""

import asyncio
import collections
import glob
import os
import sys
import time

from cluster import cli
from disks import small_disks
from lib import ask, verdict

FULL, DEAD, MIB = 6, (7, 8), 400


def shards(c):
    """How many segments have each number of shards, on the nodes that run."""
    names = {
        tuple(os.path.basename(f).split("-")[:3]) for i in c.procs for f in glob.glob(f"{c.dir(i)}/segments/*[yt]")
    }
    return dict(sorted(collections.Counter(collections.Counter(name[:2] for name in names).values()).items()))


async def mended(c, end):
    """The first count in which all have five, or the last before `end`. A segment that is being written has fewer."""
    while min(counts := shards(c)) < 5 and time.monotonic() < end:
        await asyncio.sleep(1)
    return counts


async def main():
    with small_disks("tmpfs", MIB, [FULL], "--threads 1 --segment-kib 128") as c:
        assert cli("balance", "pause", "--dir", c.dir(1))[0] == 0
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)") == []
        assert await ask(c, 1, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 300000) g", 120) == []
        await asyncio.sleep(3)
        if os.environ.get("CONTROL") != "1":
            c.fill(FULL)
            ballast = f"{c.disk(FULL)}/ballast"
            os.truncate(ballast, os.path.getsize(ballast) - (MIB << 20) // 20)  # Room for logs, but not for segments.
        c.kill(*DEAD)
        print(f"segments by their number of shards, at first: {shards(c)}")
        end = time.monotonic() + 45
        await mended(c, end)
        print(c.status(1)["problems"])
        counts = await mended(c, end)
        return verdict("every segment has five shards or more within 45 s", counts, min(counts) >= 5)


sys.exit(asyncio.run(main()))
