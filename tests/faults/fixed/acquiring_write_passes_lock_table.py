"""A statement reads a price, acquires an offer's key, and inserts the offer. Its acquire waits behind a migration,
which locks both tables and converts them to cents. The statement must then fail, or save the new price. In the control
it acquires nothing."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

TOKEN = "0" if os.environ.get("CONTROL") else "lease_acquire('offers', id, wait => '30s')"
WRITE = f"INSERT INTO offers SELECT id, price, {TOKEN} FROM prices"
MIGRATION = """BEGIN; LOCK TABLE offers, prices;
    UPDATE prices SET price = price * 100; UPDATE offers SET price = price * 100; COMMIT"""
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        other, tasks = await connect(c, 1), []
        await other.q("CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5)")
        await other.q("CREATE TABLE offers (id int PRIMARY KEY, price int, token bigint)")
        await other.q("BEGIN; INSERT INTO offers VALUES (0, 5)")
        for sql in MIGRATION, WRITE:
            tasks.append(asyncio.create_task(ask(c, 2, sql)))
            while not tasks[-1].done() and await ask(c, 2, WAITERS) != [[str(len(tasks))]]:
                await asyncio.sleep(0.05)
        await other.q("COMMIT")
        migrated, written = await asyncio.gather(*tasks)
        assert migrated == [], migrated
        print("the statement:", written or "acknowledged")
        await other.q("SELECT lease_revoke('offers', 1)")
        got = await other.q("SELECT price FROM offers ORDER BY id")
        return verdict("only prices of 500", got, all(row == ["500"] for row in got))


sys.exit(asyncio.run(main()))
