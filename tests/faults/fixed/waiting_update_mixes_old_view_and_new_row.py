"""A migration replaces a view and converts rows. An UPDATE at READ COMMITTED that has waited for one of those rows must not
compute from the new row and the old view. Here it adds a fee of 1 to a price of 5, while the unit goes from cents to thousandths.
In the control the migration locks the table first."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

LOCK = "LOCK prices;" if os.environ.get("CONTROL") == "1" else ""
FEE = "CREATE OR REPLACE VIEW fee AS SELECT id, whole * {} AS amount FROM fees"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 500)")
        await conn.q("CREATE TABLE fees (id int PRIMARY KEY, whole int); INSERT INTO fees VALUES (1, 1)")
        await conn.q(FEE.format(100))
        await conn.q(f"BEGIN; {LOCK} {FEE.format(1000)}; UPDATE prices SET amount = amount * 10")
        update = "UPDATE prices p SET amount = p.amount + fee.amount FROM fee WHERE fee.id = p.id"
        waiting = asyncio.create_task(ask(c, 2, update))
        await asyncio.sleep(1)
        await conn.q("COMMIT")
        assert await waiting == []
        amount = await conn.one("SELECT amount FROM prices")
        return verdict("6000", amount, amount == "6000")


sys.exit(asyncio.run(main()))
