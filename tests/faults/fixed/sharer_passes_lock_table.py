"""A write that has waited behind LOCK TABLE is meant to start again, with a new snapshot and new sequence values.
It does not if its transaction has any lease in the table, though a shared one does not keep LOCK TABLE .. IN SHARE
MODE out. So after a SELECT .. FOR SHARE of some other row, INSERT .. WHERE NOT EXISTS saves a duplicate."""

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
        await a.q("CREATE TABLE t (id serial PRIMARY KEY, v int); INSERT INTO t (v) VALUES (1)")
        await b.q(f"BEGIN; SELECT FROM t WHERE id = 1 {'' if CONTROL else 'FOR SHARE'}")
        await a.q("BEGIN; LOCK TABLE t IN SHARE MODE; INSERT INTO t (v) VALUES (7)")
        waiter = await waiting(c, b.q("INSERT INTO t (v) SELECT 7 WHERE NOT EXISTS (SELECT FROM t WHERE v = 7)"))
        await a.q("COMMIT")
        await waiter
        await b.q("COMMIT")
        got, expected = await a.q("SELECT v FROM t ORDER BY v"), [["1"], ["7"]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
