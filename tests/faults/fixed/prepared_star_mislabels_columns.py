"""A prepared `SELECT *` or `RETURNING *` goes on running after a migration has put other columns of the same types
in its result. The client still has the old description, so it reads each value under another column's name, with no
error. asyncpg prepares and caches every query by itself, so plain use is enough. PostgreSQL refuses the old
statement, and the driver prepares it again."""

import asyncio
import os
import sys

import asyncpg
from lib import verdict
from shared import shared_cluster

MIGRATIONS = {
    "a column is dropped and another added": "ALTER TABLE orders DROP COLUMN net, ADD COLUMN discount int DEFAULT 5",
    "a column is replaced by a new one (add, fill, drop, rename)": "ALTER TABLE orders ADD COLUMN net2 int; UPDATE orders SET net2 = net;"
    "ALTER TABLE orders DROP COLUMN net; ALTER TABLE orders RENAME COLUMN net2 TO net",
    "the table is rebuilt with its columns in another order": "CREATE TABLE fresh (id int PRIMARY KEY, gross int, net int);"
    "INSERT INTO fresh SELECT id, gross, net FROM orders; DROP TABLE orders; ALTER TABLE fresh RENAME TO orders",
}
QUERY = "SELECT * FROM orders WHERE id = $1"


async def main():
    bad = 0
    with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
        admin = await asyncpg.connect(c.url(2))
        for name, migration in MIGRATIONS.items():
            await admin.execute(
                "DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int PRIMARY KEY, net int, gross int); INSERT INTO orders VALUES (1, 100, 119)"
            )
            service = await asyncpg.connect(c.url(1))
            if not os.environ.get("CONTROL"):
                await service.fetchrow(QUERY, 1)  # the service has run this query before the migration
            await admin.execute(migration)
            truth = dict(await admin.fetchrow(f"SELECT * FROM orders /* {name} */"))
            try:
                got = dict(await service.fetchrow(QUERY, 1))
            except asyncpg.PostgresError as e:
                got = f"ERROR {e.sqlstate}"
            print(name)
            bad |= verdict(f"{truth}, or ERROR 0A000", got, got in (truth, "ERROR 0A000"))
    return bad


sys.exit(asyncio.run(main()))
