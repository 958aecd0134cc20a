"""A migration waits for a view's writer with the catalog in hand, so the writer's next definition deadlocks with it.
In the control the writer reads the table."""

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
        job, admin = await connect(c, 1), await connect(c, 2)
        await job.q("CREATE TABLE items (id int PRIMARY KEY, price int); CREATE TABLE offers (LIKE items)")
        await job.q("CREATE VIEW prices AS SELECT id, price FROM items; INSERT INTO items VALUES (1, 100)")
        await job.q(f"BEGIN; INSERT INTO offers SELECT * FROM {'items' if CONTROL else 'prices'}")
        steps = "CREATE TABLE notes (n int); CREATE OR REPLACE VIEW prices AS SELECT id, price + 1 AS price FROM items"
        migration = asyncio.create_task(outcome(admin, f"BEGIN; {steps}; COMMIT"))
        await asyncio.sleep(1.5)
        got = {"job": await outcome(job, "CREATE INDEX ON offers (price); COMMIT"), "migration": await migration}
        return verdict("both commit", got, set(got.values()) == {"ok"})


sys.exit(asyncio.run(main()))
