"""A multi-row INSERT whose RETURNING list has a subquery gives its rows in another order than it inserted them.
PostgreSQL keeps the order of VALUES, and clients pair the returned ids with their own objects by position."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q(
            "CREATE TABLE lines (id int PRIMARY KEY, item int); INSERT INTO lines SELECT i, i FROM generate_series(1, 2000) i"
        )
        await conn.q("CREATE TABLE t (id serial PRIMARY KEY, item int)")
        count = "1" if CONTROL else "(SELECT count(*) FROM lines WHERE lines.item = t.item)"
        rows = await conn.q(f"INSERT INTO t (item) VALUES (9), (8), (7), (6) RETURNING id, {count}")
        many = "INSERT INTO t (item) SELECT 30000 - i FROM generate_series(1, 30000) i"
        rows += await conn.q(f"{many} RETURNING id, {count}, {'1' if CONTROL else 'item IN (SELECT item FROM lines)'}")
        got, expected = [int(row[0]) for row in rows] == list(range(1, 30005)), True
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
