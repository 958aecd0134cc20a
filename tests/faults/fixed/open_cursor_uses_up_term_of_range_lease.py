"""A client with a small cursor open acquires a lease on a range of many rows. The term runs from the reply, so a renewal that
follows at once must succeed. The control has no cursor."""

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
    with cluster("--memory-mib 400 --row-cache-mib 8 --threads 1", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        await a.q("CREATE TABLE big (id int PRIMARY KEY, s text)")
        for start in range(0, 800_000, 50_000):
            await a.q(
                f"INSERT INTO big SELECT i, repeat(md5(i::text), 4) FROM generate_series({start}, {start + 49_999}) i"
            )
        await b.q("BEGIN" if CONTROL else "BEGIN; DECLARE c CURSOR FOR SELECT id FROM big WHERE id < 5")
        await b.q("SELECT lease_acquire_range('big', 0, 800000, ttl => '500 ms')")
        got = await attempt(b, "SELECT lease_renew()")
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
