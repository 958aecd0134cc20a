"""A statement sees all or nothing of a transaction that replaces a view and updates its table. Here prices go from cents to
thousandths and back, and the view always gives 5. The control reads the table, whose row says what its unit is."""

import asyncio
import collections
import os
import sys
import time

from lib import connect, verdict
from shared import shared_cluster

PRICE = "amount / unit FROM prices" if os.environ.get("CONTROL") == "1" else "price FROM shown"
CHANGE = """CREATE OR REPLACE VIEW shown AS SELECT id, amount / {0} AS price FROM prices;
    UPDATE prices SET amount = 5 * {0}, unit = {0}"""


async def repeat(conn, sql, seen):
    while True:
        seen.update(price for [price] in await conn.q(sql))


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn, seen = await connect(c, 1), collections.Counter()
        await conn.q(
            "CREATE TABLE prices (id int PRIMARY KEY, amount int, unit int); INSERT INTO prices VALUES (1, 0, 0)"
        )
        await conn.q("CREATE TABLE bills (price int);" + CHANGE.format(100))
        statements = {2: f"SELECT {PRICE} WHERE id = 1", 3: f"INSERT INTO bills SELECT {PRICE} WHERE id = 1"}
        loads = [asyncio.create_task(repeat(await connect(c, node), sql, seen)) for node, sql in statements.items()]
        end = time.monotonic() + 8
        while time.monotonic() < end:
            for unit in 1000, 100:
                await conn.q(CHANGE.format(unit))
        assert not any(load.done() for load in loads)
        saved = dict(await conn.q("SELECT price, count(*) FROM bills GROUP BY price"))
        return verdict("only 5", f"read {dict(seen)}, saved {saved}", {*seen, *saved} == {"5"})


sys.exit(asyncio.run(main()))
