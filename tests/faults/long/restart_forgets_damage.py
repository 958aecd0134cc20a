"""Stores keep what they know of damaged segments only in memory. Three shards of a segment rot, a read finds that,
and `status` says so. After a restart it is healthy again until the next scrub, although the table cannot be read. The
control leaves out the restart."""

import asyncio
import glob
import os
import sys
import time

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SCAN = "SELECT count(*), sum(length(v)) FROM t"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (k int PRIMARY KEY, v text)")
        await conn.q("INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 20000) g")
        while len(glob.glob(f"{c.root}/node-*/segments/*[yt]")) < 12:  # until the rows are flushed
            await asyncio.sleep(1)
        await asyncio.sleep(2)
        assert not (problems := c.wait_healthy(30)), problems
        largest = max(glob.glob(f"{c.root}/node-*/segments/*"), key=os.path.getsize)
        segment = os.path.basename(largest).split("-")[1]
        shards = glob.glob(f"{c.root}/node-*/segments/*-{segment}-[012]-*")
        assert len(shards) == 3, shards
        for path in shards:
            with open(path, "r+b") as shard:
                shard.seek(os.path.getsize(path) // 2)
                shard.write(b"rot" * 20)
                shard.flush()
                os.fsync(shard.fileno())
        assert isinstance(read := await ask(c, 1, SCAN), str), read
        deadline = time.monotonic() + 90
        while c.status(1)["healthy"]:
            assert time.monotonic() < deadline, "the damage was never reported"
            await asyncio.sleep(0.5)
        print("before:", c.status(1)["problems"])
        if not CONTROL:
            c.stop()
            for i in c.members:
                c.start(i)
        problems = c.wait_healthy(15)
        print("the table reads as", await ask(c, 1, SCAN))
        return verdict("status goes on reporting the damage", problems or "healthy", problems)


sys.exit(asyncio.run(main()))
