"""An open transaction has loaded offers from a price, with serial numbers. The table's owner dies. A migration then
locks both tables, converts all prices, and sets the sequence to the highest number. The load must come before that,
or fail. In the control no node dies."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = int(os.environ.get("ROWS", 100_000))
MIGRATION = """BEGIN; LOCK TABLE prices, offers;
    UPDATE prices SET price = price * 100; UPDATE offers SET price = price * 100;
    SELECT setval('offers_n_seq', (SELECT max(n) FROM offers)); COMMIT"""


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16") as c:
        setup = await connect(c, 1)
        await setup.q("CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5)")
        await setup.q("CREATE TABLE offers (id int PRIMARY KEY, price int, n serial); INSERT INTO offers VALUES (0, 5)")
        owner = int(await setup.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 'offers'"))
        node = next(n for n in c.members if n != owner)
        loader = await connect(c, node)
        await loader.q("BEGIN")
        await loader.q(f"INSERT INTO offers SELECT g, price FROM prices, generate_series(1, {ROWS}) AS g")
        if not CONTROL:
            c.kill(owner)
        migration = asyncio.create_task(ask(c, node, MIGRATION, 60))
        await asyncio.wait([migration], timeout=1 if CONTROL else 15)
        try:
            await loader.q("COMMIT")
            print("the load committed")
        except PgError as error:
            assert error.code == "40001", error
        assert isinstance(answer := await migration, list), answer
        await loader.q("INSERT INTO offers VALUES (-1, 500)")
        got = await loader.q("SELECT count(*) FILTER (WHERE price <> 500), count(*) - count(DISTINCT n) FROM offers")
        return verdict("0 old prices, and 0 repeated numbers", got, got == [["0", "0"]])


sys.exit(asyncio.run(main()))
