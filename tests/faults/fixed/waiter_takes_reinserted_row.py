"""At READ COMMITTED, a waiter takes a row that was deleted and inserted again under the same key for the row that it
had found. It so acts on a row that is newer than its snapshot, while its joins and subqueries keep that snapshot: it
sees half of a transaction. Here one client replaces an empty order by one with a line. A clean-up of orders without
lines then deletes the new order, and leaves its line. PostgreSQL passes over the deleted row, and never shows the new."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
CLEAN_UP = "DELETE FROM orders WHERE NOT EXISTS (SELECT FROM lines WHERE lines.id = orders.id)"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (id int, item text)")
        await a.q("INSERT INTO orders VALUES (1, 'old')")
        key = 2 if CONTROL else 1
        await a.q("BEGIN; DELETE FROM orders WHERE id = 1")
        await a.q(f"INSERT INTO orders VALUES ({key}, 'new'); INSERT INTO lines VALUES ({key}, 'crate')")
        waiter, watcher = asyncio.create_task(b.q(CLEAN_UP)), await connect(c, 3)
        while not waiter.done() and not await watcher.q(
            "SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
        ):
            await asyncio.sleep(0.05)
        await a.q("COMMIT")
        await waiter
        got = (b.tag, await a.q("SELECT item, note FROM lines LEFT JOIN orders USING (id)"))
        expected = ("DELETE 0", [["crate", "new"]])
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
