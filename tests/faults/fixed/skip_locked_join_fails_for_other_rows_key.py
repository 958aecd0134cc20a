"""A SKIP LOCKED cursor over a join is open on orders 1 to 3. Another client gives order 9 a new key, and later makes a
plain update of order 3. The cursor must give its three orders, as in PostgreSQL. In the control order 9 is left
alone."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

QUERY = "SELECT n FROM orders o JOIN customers c ON c.id = customer WHERE o.id < 4 ORDER BY o.id"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1)")
    await writer.q("CREATE TABLE orders (id int PRIMARY KEY, customer int, n int)")
    await writer.q("INSERT INTO orders SELECT generate_series(1, 9), 1, 0")
    await reader.q(f"BEGIN; DECLARE c CURSOR FOR {QUERY} FOR UPDATE OF o SKIP LOCKED")
    if os.environ.get("CONTROL") != "1":
        await writer.q("UPDATE orders SET id = 10 WHERE id = 9")
    await writer.q("UPDATE orders SET n = 1 WHERE id = 3")
    try:
        got = [int(n) for (n,) in await reader.q("FETCH ALL c")]
    except PgError as error:
        got = str(error)
    return verdict([0, 0, 1], got, got == [0, 0, 1])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
