"""A multi-row INSERT whose RETURNING list has a subquery gives its rows in another order than it inserted them.
PostgreSQL keeps the order of VALUES, and clients pair the returned ids with their own objects by position."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q(
            "CREATE TABLE lines (id int PRIMARY KEY, item int); INSERT INTO lines SELECT i, i FROM generate_series(1, 2000) i"
        )
        await conn.q("CREATE TABLE t (id serial PRIMARY KEY, item int)")
        count = "1" if CONTROL else "(SELECT count(*) FROM lines WHERE lines.item = t.item)"
        rows = await conn.q(f"INSERT INTO t (item) VALUES (9), (8), (7), (6) RETURNING id, {count}")
        got, expected = [row[0] for row in rows], ["1", "2", "3", "4"]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
