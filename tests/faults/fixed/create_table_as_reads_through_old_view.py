"""CREATE TABLE AS sees all or nothing of a transaction that replaces a view and updates its table. Here prices go from cents to
thousandths and back, and the view always gives 5. The control makes the table first, and fills it with INSERT .. SELECT."""

import asyncio
import collections
import os
import sys
import time

from lib import connect, verdict
from shared import shared_cluster

COPY = ["CREATE TABLE report AS SELECT price FROM shown"]
if os.environ.get("CONTROL") == "1":
    COPY = ["CREATE TABLE report (price int)", "INSERT INTO report SELECT price FROM shown"]
CHANGE = """CREATE OR REPLACE VIEW shown AS SELECT id, amount / {0} AS price FROM prices;
    UPDATE prices SET amount = 5 * {0}"""


async def report(conn, saved):
    while True:
        for sql in COPY:
            await conn.q(sql)
        saved[await conn.one("SELECT price FROM report")] += 1
        await conn.q("DROP TABLE report")


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, saved = await connect(c, 1), collections.Counter()
        await conn.q("CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 0)")
        await conn.q(CHANGE.format(100))
        load, end = asyncio.create_task(report(await connect(c, 2), saved)), time.monotonic() + 8
        while time.monotonic() < end:
            for unit in 1000, 100:
                await conn.q(CHANGE.format(unit))
                await asyncio.sleep(0.05)
        assert not load.done(), load.exception()
        return verdict("only 5", dict(saved), set(saved) == {"5"})


sys.exit(asyncio.run(main()))
