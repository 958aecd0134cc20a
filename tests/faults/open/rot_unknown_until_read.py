"""Three shards of a segment rot, so its table cannot be read. `status` stays healthy until a read or the next scrub
reaches them. Scrubs rest for a minute, and take hours on a large disk. The control reads the table first."""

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
        # A scrub runs 10 s after a start. The rot comes in the rest that follows.
        c.stop()
        for i in c.members:
            c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        await asyncio.sleep(15)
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
        if CONTROL:
            await ask(c, 1, SCAN)
        deadline = time.monotonic() + 30
        while (healthy := c.status(1)["healthy"]) and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
        assert isinstance(read := await ask(c, 1, SCAN), str), read
        got = f"{'healthy' if healthy else 'reported'}, and a read gives {read}"
        return verdict("status reports the damage within 30 s", got, not healthy)


sys.exit(asyncio.run(main()))
