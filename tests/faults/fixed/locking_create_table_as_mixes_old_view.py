"""A migration replaces a view and converts rows. CREATE TABLE AS .. FOR UPDATE, which has waited for one of those rows, must not
save the new row beside the old view. The control makes the table first, and fills it with INSERT .. SELECT."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

READ = "SELECT amount / (SELECT unit FROM config) AS price FROM prices WHERE id = 1 FOR UPDATE"
COPY = [f"CREATE TABLE report AS {READ}"]
if os.environ.get("CONTROL") == "1":
    COPY = ["CREATE TABLE report (price int)", f"INSERT INTO report {READ}"]
CHANGE = "CREATE OR REPLACE VIEW config AS SELECT {0} AS unit; UPDATE prices SET amount = 5 * {0}"


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, worker = await connect(c, 1), await connect(c, 2)
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 0)")
        await conn.q(CHANGE.format(100))
        for sql in COPY[:-1]:
            await worker.q(sql)
        await conn.q("BEGIN;" + CHANGE.format(1000))
        waiting = asyncio.create_task(worker.q(COPY[-1]))
        await asyncio.sleep(1)
        await conn.q("COMMIT")
        await waiting
        price = await conn.one("SELECT price FROM report")
        return verdict("5", price, price == "5")


sys.exit(asyncio.run(main()))
