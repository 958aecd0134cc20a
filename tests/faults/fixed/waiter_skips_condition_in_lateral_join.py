"""A FOR UPDATE waits for a shipment that is being moved from an open dock to a closed one. Its LATERAL subquery asks
for an open dock, so the moved row must not be returned. CONTROL=1 makes the subquery's LEFT JOIN an inner one."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

JOIN = "JOIN" if os.environ.get("CONTROL") else "LEFT JOIN"
CLAIM = f"""
    SELECT s.id, s.dock, d.id
    FROM shipments s, LATERAL (SELECT docks.id FROM docks {JOIN} crews ON crews.id = crew WHERE docks.id = s.dock AND open) d
    FOR UPDATE OF s"""


async def main(c):
    mover, waiter = await connect(c, 1), await connect(c, 2)
    await mover.q("CREATE TABLE crews (id int PRIMARY KEY); INSERT INTO crews VALUES (1)")
    await mover.q(
        "CREATE TABLE docks (id int PRIMARY KEY, crew int, open bool); INSERT INTO docks VALUES (1, 1, true), (2, 1, false)"
    )
    await mover.q("CREATE TABLE shipments (id int PRIMARY KEY, dock int); INSERT INTO shipments VALUES (42, 1)")

    await mover.q("BEGIN; UPDATE shipments SET dock = 2 WHERE id = 42")
    claim = asyncio.create_task(waiter.q(CLAIM))
    await asyncio.sleep(2)
    await mover.q("COMMIT")
    try:
        got = await claim
    except PgError as error:
        return verdict("no row", error, error.code in ("40001", "0A000"))
    return verdict("no row", got, got == [])


with shared_cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
