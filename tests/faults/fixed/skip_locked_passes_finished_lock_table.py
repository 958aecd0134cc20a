"""A worker's statement reads a price, and searches slowly for an offer to give it to, with SKIP LOCKED. Meanwhile a
migration locks both tables, converts them to cents, and commits. The statement must then save the new price, or fail.
In the control it does not skip."""

import asyncio
import os
import sys
import time

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

SKIP = "" if os.environ.get("CONTROL") else "SKIP LOCKED"
SEARCH = "SELECT id FROM offers WHERE length(md5(repeat(id::text, 500000))) + id = 532 ORDER BY id LIMIT 1"
WRITE = f"UPDATE offers SET price = (SELECT price FROM prices) WHERE id = ({SEARCH} FOR UPDATE {SKIP})"
MIGRATION = """BEGIN; LOCK TABLE offers, prices;
    UPDATE prices SET price = price * 100; UPDATE offers SET price = price * 100; COMMIT"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        worker, admin = await connect(c, 1), await connect(c, 2)
        await admin.q("CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5)")
        await admin.q("CREATE TABLE offers (id int PRIMARY KEY, price int)")
        await admin.q("INSERT INTO offers SELECT generate_series(1, 500), 5")
        began = time.monotonic()
        await worker.q(SEARCH)
        write = asyncio.create_task(worker.q(WRITE))
        await asyncio.sleep((time.monotonic() - began) / 5)
        await admin.q(MIGRATION)
        try:
            await write
        except PgError as error:
            assert error.code == "40001", error
        got = await admin.one("SELECT price FROM offers WHERE id = 500")
        return verdict("500", got, got == "500")


sys.exit(asyncio.run(main()))
