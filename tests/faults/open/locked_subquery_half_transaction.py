"""A statement with a locking subquery takes its snapshot, and then leases whole keys outright, which brings rows
that were INSERTED after that snapshot. It so sees half of a transaction: the new order, but none of its lines.
PostgreSQL never shows a row that was inserted after the statement's snapshot. A guarded DELETE removes the order
and leaves its lines."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY, order_id int)")

        async def beside_insert(n, sql):
            """An order and its line commit together while `sql` runs. In the control they commit just before."""
            await a.q(f"BEGIN; INSERT INTO orders VALUES ({n}); INSERT INTO lines VALUES ({n}, {n})")
            if CONTROL:
                await a.q("COMMIT")
                return await b.q(sql)
            running = asyncio.create_task(b.q(sql))
            await asyncio.sleep(1)
            await a.q("COMMIT")
            return await running

        got = await beside_insert(
            1,
            "SELECT o.id, l.id FROM (SELECT * FROM orders WHERE id = 1 FOR UPDATE) o LEFT JOIN lines l ON l.order_id = o.id",
        )
        bad = verdict("no row (PostgreSQL), or the order with its line", got, got in ([], [["1", "1"]]))
        await beside_insert(
            2,
            """WITH o AS (SELECT id FROM orders WHERE id = 2 FOR UPDATE)
            DELETE FROM orders WHERE id IN (SELECT id FROM o WHERE NOT EXISTS (SELECT FROM lines WHERE order_id = o.id))""",
        )
        got = await a.q("SELECT id FROM orders WHERE id = 2")
        bad += verdict("an order that has always had a line is not deleted", f"{b.tag}, leaving {got}", got == [["2"]])
        return int(bad > 0)


sys.exit(asyncio.run(main()))
