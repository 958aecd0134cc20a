"""A cursor that a driver opens with Bind (asyncpg's `await conn.cursor(..)`) has no snapshot until its first fetch,
so it shows what its own transaction wrote after opening it. "Open a cursor on the pending orders, mark them as
taken, then read them" reads no rows, and the batch is dropped without an error. PostgreSQL fixes a portal's
snapshot at Bind, and so does Leasegrid's own DECLARE."""

import asyncio
import os
import sys

import asyncpg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    bad = 0
    with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
        db = await asyncpg.connect(c.url(1))
        await db.execute("CREATE TABLE orders (id int PRIMARY KEY, status text)")
        for isolation in ("read_committed", "repeatable_read", "serializable"):
            await db.execute(
                "DELETE FROM orders; INSERT INTO orders VALUES (1, 'pending'), (2, 'pending'), (3, 'done')"
            )
            query = "SELECT id FROM orders WHERE status = 'pending' ORDER BY id"
            async with db.transaction(isolation=isolation):
                if CONTROL:
                    await db.execute("DECLARE c CURSOR FOR " + query)
                else:
                    cursor = await db.cursor(query)

                await db.execute("UPDATE orders SET status = 'taken' WHERE status = 'pending'")
                got = [row["id"] for row in await (db.fetch("FETCH 10 FROM c") if CONTROL else cursor.fetch(10))]
            print(isolation)
            bad |= verdict([1, 2], got, got == [1, 2])
    return bad


sys.exit(asyncio.run(main()))
