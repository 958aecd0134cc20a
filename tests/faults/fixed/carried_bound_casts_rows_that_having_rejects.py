"""A bound on the other side of a join must not make a subquery cast rows that its HAVING, EXCEPT or window filter drops.
In the control the bound is on an expression."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict, watched
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def run(c):
    a = await connect(c, 1)
    await a.q("""CREATE TABLE o (id int PRIMARY KEY); INSERT INTO o SELECT generate_series(1, 400);
        CREATE TABLE e (id int PRIMARY KEY, field int, value text);
        INSERT INTO e SELECT g, g % 2, CASE WHEN g % 2 = 1 THEN g::text ELSE 'x' END FROM generate_series(1, 3000) g""")
    lists = [
        "e GROUP BY value HAVING min(field) = 1",
        "(SELECT value FROM e EXCEPT SELECT 'x') z",
        "(SELECT value, sum(field) OVER (PARTITION BY value) s FROM e) z WHERE s = 1",
    ]
    bound = "id + 0 <= 200" if CONTROL else "id <= 200"
    got = [
        await attempt(a, f"SELECT count(*) FROM o WHERE {bound} AND id IN (SELECT value::int FROM {s})") for s in lists
    ]
    return verdict("100 each, as in PostgreSQL 18", got, got == [[["100"]]] * 3)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
