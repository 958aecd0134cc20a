"""A REPEATABLE READ transaction reads a price, and inserts an offer at that price. The insert waits behind a
migration, which locks both tables and converts them to cents. The transaction must then fail, or save the new price.
But its statement starts again on the old snapshot, and commits the old price. The control is at READ COMMITTED."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

LEVEL = "READ COMMITTED" if os.environ.get("CONTROL") else "REPEATABLE READ"
WRITE = f"""BEGIN ISOLATION LEVEL {LEVEL}; INSERT INTO log VALUES (0, 0);
    INSERT INTO offers SELECT * FROM prices; COMMIT"""
MIGRATION = """BEGIN; LOCK TABLE offers, prices;
    UPDATE prices SET price = price * 100; UPDATE offers SET price = price * 100; COMMIT"""
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        other, tasks = await connect(c, 1), []
        for name in "prices", "offers", "log":
            await other.q(f"CREATE TABLE {name} (id int PRIMARY KEY, price int)")
        await other.q("INSERT INTO prices VALUES (1, 5)")
        await other.q("BEGIN; INSERT INTO offers VALUES (0, 5)")
        for sql in MIGRATION, WRITE:
            tasks.append(asyncio.create_task(ask(c, 2, sql)))
            while not tasks[-1].done() and await ask(c, 2, WAITERS) != [[str(len(tasks))]]:
                await asyncio.sleep(0.05)
        await other.q("COMMIT")
        migrated, written = await asyncio.gather(*tasks)
        assert migrated == [], migrated
        print("the transaction:", written or "acknowledged")
        got = await other.q("SELECT price FROM offers ORDER BY id")
        return verdict("only prices of 500", got, all(row == ["500"] for row in got))


sys.exit(asyncio.run(main()))
