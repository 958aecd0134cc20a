"""A view with a volatile column, matched by an equality, has one value for each of its rows, as in PostgreSQL 18.
The control uses a join and IN."""

import asyncio
import os
import sys

from lib import connect, verdict, watched
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def run(c):
    a = await connect(c, 1)
    await a.q("""CREATE TABLE o (id int PRIMARY KEY, k int); INSERT INTO o SELECT g, g % 20 + 1 FROM generate_series(1, 400) g;
        CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u SELECT generate_series(1, 20);
        CREATE VIEW v AS SELECT id, gen_random_uuid() AS t, random() AS r FROM u;
        CREATE VIEW half AS SELECT id FROM v WHERE r < 0.5""")
    source = "JOIN v ON v.id = o.k" if CONTROL else ", LATERAL (SELECT t FROM v WHERE v.id = o.k) l"
    drawn = "k IN (SELECT id FROM half)" if CONTROL else "EXISTS (SELECT FROM half WHERE half.id = o.k)"
    got = [
        await attempt(a, f"SELECT count(DISTINCT t) FROM o {source}"),
        await attempt(a, f"SELECT count(*) FROM (SELECT k FROM o WHERE {drawn} GROUP BY k HAVING count(*) <> 20) z"),
    ]
    return verdict("20 ids, and 0 groups that are drawn in part", got, got == [[["20"]], [["0"]]])


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
