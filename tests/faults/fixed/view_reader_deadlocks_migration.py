"""A transaction that has queried a view, and then writes from it, deadlocks with a migration that is waiting for it.
In the control it names the table."""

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
        view = "CREATE VIEW prices AS SELECT id, price FROM items"
        await app.q(f"CREATE TABLE items (id int PRIMARY KEY, price int); CREATE TABLE offers (LIKE items); {view}")
        await app.q("INSERT INTO items VALUES (1, 100)")
        source = "items" if CONTROL else "prices"
        await app.q(f"BEGIN; SELECT * FROM {source}; UPDATE items SET price = 90 WHERE id = 1")
        migration = asyncio.create_task(
            outcome(admin, f"BEGIN; DROP VIEW prices; ALTER TABLE items ADD note text; {view}; COMMIT")
        )
        await asyncio.sleep(1.5)
        got = {"application": await outcome(app, f"INSERT INTO offers SELECT id, price FROM {source}; COMMIT")}
        got["migration"] = await migration
        return verdict("both commit", got, set(got.values()) == {"ok"})


sys.exit(asyncio.run(main()))
