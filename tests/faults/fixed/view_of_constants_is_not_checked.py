"""A view that reads no table is of the same moment as the rows. (1) REPEATABLE READ reads one first, and then a table that is
converted whenever that view is replaced. (2) An INSERT .. SELECT from it waits behind a migration's LOCK TABLE.
In the control the view reads a table of one row."""

import asyncio
import collections
import os
import sys
import time

from lib import ask, connect, verdict
from shared import shared_cluster

FROM = "FROM one" if os.environ.get("CONTROL") == "1" else ""
CHANGE = f"CREATE OR REPLACE VIEW config AS SELECT {{0}} AS unit {FROM}; UPDATE prices SET amount = 5 * {{0}}"


async def read(conn, seen):
    while True:
        await conn.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
        unit = await conn.one("SELECT unit FROM config")
        seen[await conn.one(f"SELECT amount / {unit} FROM prices WHERE id = 1")] += 1
        await conn.q("COMMIT")


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, seen = await connect(c, 1), collections.Counter()
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 0)")
        await conn.q("CREATE TABLE one AS SELECT 1 AS n;" + CHANGE.format(100))
        readers = [asyncio.create_task(read(await connect(c, node), seen)) for node in (2, 3)]
        end = time.monotonic() + 6
        while time.monotonic() < end:
            for unit in 1000, 100:
                await conn.q(CHANGE.format(unit))
        await conn.q("BEGIN; LOCK prices;" + CHANGE.format(1000))
        insert = asyncio.create_task(ask(c, 4, "INSERT INTO prices SELECT 2, 5 * unit FROM config"))
        await asyncio.sleep(1)
        await conn.q("COMMIT")
        assert await insert == [] and not any(reader.done() for reader in readers)
        saved = await conn.one("SELECT amount / unit FROM prices, config WHERE id = 2")
        return verdict("only 5", f"read {dict(seen)}, saved {saved}", {*seen, saved} == {"5"})


sys.exit(asyncio.run(main()))
