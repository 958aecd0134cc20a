"""A transaction has a row in a table's last tablet, and LOCK TABLE waits for it. Free rows of the first tablet are then
still its to take, also with SKIP LOCKED or NOWAIT, as in PostgreSQL. The control asks for rows of the same tablet."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

KEY = 1999 if os.environ.get("CONTROL") == "1" else 1


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1 --split-kib 64", 6) as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 10) FROM generate_series(1, 2000) i")
        async with asyncio.timeout(60):
            while len(await ask(c, 1, "SELECT id FROM leasegrid.tablets WHERE table_name = 't'")) < 4:
                await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        db, watcher, got = await connect(c, 1), await connect(c, 3), []
        for how in ["SKIP LOCKED", "NOWAIT"]:
            await db.q("BEGIN; SELECT k FROM t WHERE k = 2000 FOR UPDATE")
            lock = asyncio.create_task(ask(c, 2, "BEGIN; LOCK TABLE t; COMMIT"))
            while not await watcher.q("SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"):
                assert not lock.done(), "the lock was meant to wait"
                await asyncio.sleep(0.05)
            await asyncio.sleep(0.5)
            try:
                got.append(len(await db.q(f"SELECT k FROM t WHERE k = {KEY} FOR UPDATE {how}")))
            except PgError as error:
                got.append(error.code)
            await db.q("ROLLBACK")
            await lock
        return verdict("one row each time", got, got == [1, 1])


sys.exit(asyncio.run(main()))
