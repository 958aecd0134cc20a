"""SERIALIZABLE notices that a view which it has read was replaced, also if it read that (1) in a statement outside any block,
or (2) by CREATE TABLE AS. In (1) a migration finds no bill and replaces the view, so no bill can have the old price.
The control puts (1) in a block, and reads the view by SELECT first in (2)."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
VIEW = "CREATE OR REPLACE VIEW shown AS SELECT amount * {} AS price FROM prices"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        migration, worker, wrong = await connect(c, 1), await connect(c, 2), []
        for conn in migration, worker:
            await conn.q("SET default_transaction_isolation = serializable")
        await migration.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 5)")
        await migration.q("CREATE TABLE bills (id int PRIMARY KEY, price int);" + VIEW.format(1))

        async def beside_commit(sql):
            work = asyncio.create_task(worker.q(sql))
            await asyncio.sleep(1)
            await migration.q("COMMIT")
            try:
                return await work
            except PgError as error:
                assert error.code == "40001", error
                await worker.q("ROLLBACK")

        assert await migration.q("BEGIN; SELECT * FROM bills;" + VIEW.format(10)) == []
        bill = "INSERT INTO bills SELECT 1, price FROM shown"
        await beside_commit(f"BEGIN; {bill}; COMMIT" if CONTROL else bill)
        if await worker.q("SELECT price FROM bills") == [["5"]]:
            wrong.append("a bill at the old price, which the migration did not see")

        await migration.q("BEGIN;" + VIEW.format(100))
        first = "SELECT FROM shown;" if CONTROL else ""
        both = "SELECT report.price, shown.price FROM report, shown"
        rows = await beside_commit(f"BEGIN; {first} CREATE TABLE report AS SELECT price FROM shown; {both}; COMMIT")
        if rows and rows[-1][0] != rows[-1][1]:
            wrong.append(f"one transaction read {rows[-1]}, and committed")
        return verdict("a serial order, or 40001", wrong or "that", not wrong)


sys.exit(asyncio.run(main()))
