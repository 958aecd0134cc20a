"""A write should wait for an ACCESS EXCLUSIVE lock on any table that it reads. It does not if a function does the reading.
Here one transaction locks the prices, raises one, and reprices all open lines. An insert that comes before its commit
does not wait, and saves the old price for good. PostgreSQL 18 waits, and saves the new one.

CONTROL=1 reads the price with a subquery."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
PRICE = "(SELECT price FROM prices WHERE item = 1)" if CONTROL else "price_of(1)"
SCHEMA = """
CREATE TABLE prices (item int PRIMARY KEY, price int);
CREATE TABLE lines (id int PRIMARY KEY, price int);
INSERT INTO prices VALUES (1, 10);
INSERT INTO lines VALUES (1, 10);
CREATE FUNCTION price_of(k int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT price FROM prices WHERE item = k); END $$
"""


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as error:
        return error.code


async def until_waiting(task, watcher):
    while not task.done() and not await watcher.q("SELECT FROM leasegrid.leases WHERE NOT granted"):
        await asyncio.sleep(0.05)


async def main(c):
    admin, buyer, watcher = [await connect(c, node) for node in (1, 2, 3)]
    await admin.q(SCHEMA)
    await admin.q("BEGIN; LOCK TABLE prices; UPDATE prices SET price = 20; UPDATE lines SET price = 20 WHERE id = 1")
    insert = asyncio.create_task(outcome(buyer, f"INSERT INTO lines VALUES (2, {PRICE})"))
    await until_waiting(insert, watcher)
    print("the insert", "did not wait" if insert.done() else "waits")
    await admin.q("COMMIT")
    print(await insert)
    stale = await watcher.q("SELECT * FROM lines WHERE price <> 20")
    return verdict("no line with the old price", stale, not stale)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
