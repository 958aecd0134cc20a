"""A write that waits behind TRUNCATE or ALTER TABLE is planned again, but keeps the sequence values that it drew
before the wait. That holds also if the other transaction began with LOCK TABLE, after which the manual promises new
values. So beside the usual reload (TRUNCATE, load, setval(max)) a serial column repeats a value, or the insert
fails with 23505. The control empties the table with DELETE."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def waiting(c, work):
    """Starts `work`, and returns once it waits for a lease or has ended."""
    task, watcher = asyncio.create_task(work), await connect(c, 3)
    while not task.done() and not await watcher.q(
        "SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
    ):
        await asyncio.sleep(0.05)
    return task


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (n serial, v text); INSERT INTO t (v) VALUES ('old')")
        await a.q(f"BEGIN; LOCK TABLE t; {'DELETE FROM' if CONTROL else 'TRUNCATE'} t")
        waiter = await waiting(c, b.q("INSERT INTO t (v) VALUES ('new')"))
        await a.q("INSERT INTO t VALUES (1, 'loaded'), (2, 'loaded'); SELECT setval('t_n_seq', 2); COMMIT")
        await waiter
        got = await a.q("SELECT n, v FROM t ORDER BY n, v")
        expected = [["1", "loaded"], ["2", "loaded"], ["3", "new"]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
