"""One statement inserts an order in WITH, and then its item, which waits behind LOCK TABLE. The lock's holder converts
all prices to cents, and sets the items' sequence to their highest number. The statement must come after that, as in
PostgreSQL, or fail. In the control it inserts only the item."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

FIRST = "" if os.environ.get("CONTROL") else "WITH o AS (INSERT INTO orders VALUES (2))"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder = await connect(c, 1)
        await holder.q("CREATE TABLE orders (id int PRIMARY KEY)")
        await holder.q("CREATE TABLE items (id int PRIMARY KEY, price int, n serial); INSERT INTO items VALUES (1, 5)")
        await holder.q("BEGIN; LOCK TABLE items IN EXCLUSIVE MODE")
        write = asyncio.create_task(ask(c, 2, f"{FIRST} INSERT INTO items SELECT 2, price FROM items WHERE id = 1"))
        while not write.done() and not await ask(c, 3, "SELECT FROM leasegrid.leases WHERE NOT granted"):
            await asyncio.sleep(0.05)
        await holder.q("UPDATE items SET price = price * 100")
        await holder.q("SELECT setval('items_n_seq', (SELECT max(n) FROM items)); COMMIT")
        print("the statement:", await write or "acknowledged")
        await holder.q("INSERT INTO items VALUES (3, 500)")
        got = await holder.q("SELECT price, n FROM items ORDER BY id")
        ok = all(price == "500" for price, _ in got) and len({n for _, n in got}) == len(got)
        return verdict("prices of 500, and different numbers", got, ok)


sys.exit(asyncio.run(main()))
