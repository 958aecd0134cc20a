"""A statement with a locking subquery still sees half of a transaction, if that subquery goes by an index or a part
of the key and stops early, as EXISTS and LIMIT do. The subquery reads a snapshot of its own and finds no row to
lease. The statement then leases its key outright, which brings a row that was inserted later. So a guarded DELETE
removes a new order and leaves its line. Without the index (the control), the statement has one snapshot and deletes
nothing."""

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
        await a.q("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int, item text)")
        if not CONTROL:
            await a.q("CREATE INDEX ON lines (id)")
        await a.q("BEGIN; INSERT INTO orders VALUES (9); INSERT INTO lines VALUES (9, 'crate')")
        guarded = "DELETE FROM orders WHERE id = 9 AND NOT EXISTS (SELECT FROM lines WHERE id = 9 FOR SHARE)"
        waiter = await waiting(c, b.q(guarded))
        await a.q("COMMIT")
        await waiter
        got = (b.tag, await a.q("SELECT item, orders.id FROM lines LEFT JOIN orders USING (id)"))
        expected = ("DELETE 0", [["crate", "9"]])
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
