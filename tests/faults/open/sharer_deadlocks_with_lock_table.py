"""A transaction shares a row of a table with several tablets, and LOCK TABLE waits for it. If the transaction then runs
a write that finds no row, one of the two fails with 40P01: the write asks for the empty key, in the first tablet, which
the waiting lock already has. In PostgreSQL both commit."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --split-kib 64", 6) as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 10) FROM generate_series(1, 2000) i")
        async with asyncio.timeout(60):
            while len(await ask(c, 1, "SELECT id FROM leasegrid.tablets WHERE table_name = 't'")) < 2:
                await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        db = await connect(c, 1)
        await db.q("BEGIN; SELECT k FROM t WHERE k = 2000 FOR SHARE")
        lock = asyncio.create_task(ask(c, 2, "BEGIN; LOCK TABLE t; COMMIT"))
        await asyncio.sleep(1)
        write = "" if os.environ.get("CONTROL") else "DELETE FROM t WHERE v = 7; "
        got = [str(answer) for answer in await asyncio.gather(db.q(write + "COMMIT"), lock, return_exceptions=True)]
        return verdict(["[]", "[]"], got, got == ["[]", "[]"])


sys.exit(asyncio.run(main()))
