"""A block declares a cursor over orders and their customers, FOR UPDATE OF the orders with SKIP LOCKED. Another session adds
a column to the orders and fills it. The block then changes that table too, and fetches. It is shown the new column's value
in place of each customer's credit. Any clean error would do, at any step.

With CONTROL=1 the block does not change the table."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
QUERY = "SELECT o.id, c.credit FROM orders o JOIN customers c ON c.id = o.customer ORDER BY o.id FOR UPDATE OF o SKIP LOCKED"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q(
            "CREATE TABLE customers (id int PRIMARY KEY, credit int); CREATE TABLE orders (id int PRIMARY KEY, customer int)"
        )
        await db.q("INSERT INTO customers SELECT g, 10 * g FROM generate_series(1, 9) g")
        await db.q("INSERT INTO orders SELECT g, g FROM generate_series(1, 9) g")
        await db.q(f"BEGIN; DECLARE due CURSOR FOR {QUERY}")
        await ask(c, 2, "SET lock_timeout = '3s'; ALTER TABLE orders ADD weight int; UPDATE orders SET weight = 777")
        try:
            if not CONTROL:
                await db.q("ALTER TABLE orders ADD note text")
            got = await db.q("FETCH 2 FROM due")
        except PgError as error:
            got = error.code
        right = [["1", "10"], ["2", "20"]]
        return verdict(f"{right}, 40001 or 55006", got, got in (right, "40001", "55006"))


sys.exit(asyncio.run(main()))
