"""A cursor locks the orders without lines, with SKIP LOCKED. Before it comes to order 2, one transaction gives that
another key, and its key to an order with a line. The cursor must not give that one. The control has no SKIP LOCKED."""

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
        await a.q("INSERT INTO orders VALUES (1, 'old'), (2, 'old'), (3, 'old'); INSERT INTO lines VALUES (3)")
        await a.q(f"BEGIN; DECLARE c CURSOR FOR {EMPTY} {'' if CONTROL else 'SKIP LOCKED'}")
        await b.q("BEGIN; UPDATE orders SET id = 9 WHERE id = 2; UPDATE orders SET id = 2 WHERE id = 3")
        await b.q("UPDATE lines SET of = 2; COMMIT")
        try:
            got = await a.q("FETCH ALL FROM c; COMMIT")
        except PgError as error:
            got = error.code
        return verdict("only order 1, or 40001", got, got in ([["1"]], "40001"))


sys.exit(asyncio.run(main()))
