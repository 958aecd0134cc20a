"""A migration locks a table, replaces a view of it and converts its rows. An INSERT .. SELECT that has waited for the lock
starts again with the new view. In the control the migration also changes the table's definition."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

VIEW = "CREATE OR REPLACE VIEW shown AS SELECT id, amount / {} AS price FROM prices"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 500)")
        await conn.q("CREATE TABLE bills (price int);" + VIEW.format(100))
        await conn.q(f"BEGIN; LOCK TABLE prices; {VIEW.format(1000)}; UPDATE prices SET amount = amount * 10")
        if os.environ.get("CONTROL") == "1":
            await conn.q("ALTER TABLE prices ADD COLUMN note text")
        billing = asyncio.create_task(ask(c, 2, "INSERT INTO bills SELECT price FROM shown WHERE id = 1"))
        await asyncio.sleep(1.5)
        await conn.q("COMMIT")
        assert await billing == []
        saved = await conn.one("SELECT price FROM bills")
        return verdict("5", saved, saved == "5")


sys.exit(asyncio.run(main()))
