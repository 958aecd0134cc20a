"""In a READ COMMITTED block, one statement inserts an order in WITH and its line from a product that it reads FOR KEY
SHARE. It waits for a transaction that changes the stock, and must then succeed. With CONTROL=1 the stock stays."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

ORDER = """WITH o AS (INSERT INTO orders VALUES (2) RETURNING id)
INSERT INTO lines SELECT o.id, p.id FROM o, products p WHERE p.id = 1 AND p.stock > 0 FOR KEY SHARE OF p"""


async def main(c):
    buyer, other = await connect(c, 1), await connect(c, 2)
    await other.q("CREATE TABLE products (id int PRIMARY KEY, stock int); CREATE TABLE orders (id int PRIMARY KEY)")
    await other.q("CREATE TABLE lines (id int PRIMARY KEY, product int REFERENCES products)")
    await other.q("INSERT INTO products VALUES (1, 10)")
    await other.q("BEGIN; SELECT * FROM products WHERE id = 1 FOR UPDATE")
    if not os.environ.get("CONTROL"):
        await other.q("UPDATE products SET stock = 9 WHERE id = 1")
    await buyer.q("BEGIN; INSERT INTO orders VALUES (1)")
    order = asyncio.create_task(buyer.q(ORDER))
    await asyncio.sleep(1)
    await other.q("COMMIT")
    try:
        await order
        got = buyer.tag
    except PgError as error:
        got = str(error)
    return verdict("INSERT 0 1", got, got == "INSERT 0 1")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
