"""A view that was used only behind a savepoint still counts after ROLLBACK TO: its change waits, or fails the commit.
The control uses the table."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return "ok"
    except PgError as e:
        return str(e)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        app, admin = await connect(c, 1), await connect(c, 2)
        await app.q("CREATE TABLE items (id int PRIMARY KEY, price int); CREATE TABLE offers (LIKE items)")
        await app.q("CREATE VIEW prices AS SELECT id, price FROM items; INSERT INTO items VALUES (1, 100)")
        await admin.q("SET lock_timeout = '2 s'")
        query, got = f"SELECT * FROM {'items' if CONTROL else 'prices'}", {}
        for rise, (name, use) in enumerate({"query": query, "write": f"INSERT INTO offers {query}"}.items(), 1):
            await app.q(f"BEGIN; SAVEPOINT attempt; {use}; ROLLBACK TO attempt")
            change = f"CREATE OR REPLACE VIEW prices AS SELECT id, price + {rise} AS price FROM items"
            got[f"change after {name}"] = await outcome(admin, change)
            got[f"commit after {name}"] = await outcome(app, "INSERT INTO offers VALUES (2, 5); COMMIT")
        return verdict("all ok", got, set(got.values()) == {"ok"})


sys.exit(asyncio.run(main()))
