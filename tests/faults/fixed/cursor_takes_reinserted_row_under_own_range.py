"""A cursor locks the orders without lines. Before it comes to order 2, one transaction replaces that by a new one with
a line. The cursor's transaction then locks a range of orders, and fetches. It must not be shown the new order as one
without lines. The control locks no range."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
EMPTY = "SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM lines WHERE of = id) ORDER BY id FOR UPDATE"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE orders (id int PRIMARY KEY, note text); CREATE TABLE lines (of int PRIMARY KEY)")
        await a.q("INSERT INTO orders VALUES (1, 'old'), (2, 'old')")
        await a.q(f"BEGIN; DECLARE c CURSOR FOR {EMPTY}")
        await b.q("DELETE FROM orders WHERE id = 2; INSERT INTO orders VALUES (2, 'new'); INSERT INTO lines VALUES (2)")
        if not CONTROL:
            await a.q("SELECT FROM orders WHERE id BETWEEN 1 AND 5 FOR UPDATE")
        try:
            got = await a.q("FETCH ALL FROM c; COMMIT")
        except PgError as error:
            got = error.code
        return verdict("only order 1, or 40001", got, got in ([["1"]], "40001"))


sys.exit(asyncio.run(main()))
