"""A transaction copies from one table to another in two statements. Between them comes `LOCK TABLE source, target`.
Both must commit, as in PostgreSQL, though the lock gets the source and waits at the target. In the control the second
insert reads no table."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

SECOND = "VALUES (2, 0)" if os.environ.get("CONTROL") == "1" else "SELECT * FROM source WHERE k = 2"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        db, watcher = await connect(c, 1), await connect(c, 3)
        await db.q("CREATE TABLE source (k int PRIMARY KEY, v int); CREATE TABLE target (k int PRIMARY KEY, v int)")
        await db.q("INSERT INTO source VALUES (1, 0), (2, 0)")
        await db.q("BEGIN; INSERT INTO target SELECT * FROM source WHERE k = 1")
        lock = asyncio.create_task(ask(c, 2, "BEGIN; LOCK TABLE source, target; COMMIT"))
        while not await watcher.q("SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"):
            assert not lock.done(), "the lock was meant to wait"
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.3)
        rest = db.q(f"INSERT INTO target {SECOND}; COMMIT")
        got = [str(answer) for answer in await asyncio.gather(rest, lock, return_exceptions=True)]
        return verdict("both commit", got, set(got) == {"[]"})


sys.exit(asyncio.run(main()))
