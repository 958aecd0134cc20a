"""A client walks a short cursor and leases each row. Meanwhile others insert other rows, enough for the tablet to flush. Nobody writes
the leased row, so FETCH must go on. The control inserts into another table."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --segment-kib 1024", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE u (id int PRIMARY KEY, v text)")
        await a.q("INSERT INTO t VALUES (1, ''), (2, '')")
        await a.q("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t WHERE id <= 2; FETCH c")
        for low in range(20000, 180000, 20000):
            rows = f"SELECT i, md5(i::text) FROM generate_series({low}, {low + 19999}) i"
            await b.q(f"INSERT INTO {'u' if CONTROL else 't'} {rows}")
        await asyncio.sleep(3)
        await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        fetched = await attempt(a, "FETCH c")
        return verdict([["2"]], fetched, fetched == [["2"]])


sys.exit(asyncio.run(main()))
