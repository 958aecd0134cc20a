"""A connection holds a range lease on 100,000 rows. In a transaction it reads one row through a unique index, by a cursor (or with a row
limit, as asyncpg's fetchrow does). That must take about as long as without the lease. The control reads with a plain SELECT."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a = await connect(c, 1)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE)")
        await a.q("INSERT INTO t SELECT i, 'x' || i FROM generate_series(1, 100000) i")
        read = "SELECT id FROM t WHERE name = 'x7'"
        read = read if CONTROL else f"DECLARE c CURSOR FOR {read}; FETCH c; CLOSE c"

        async def median_ms():
            await a.q("BEGIN")
            times = []
            for _ in range(21):
                began = time.monotonic()
                await a.q(read)
                times.append(time.monotonic() - began)
            await a.q("COMMIT")
            return round(sorted(times)[10] * 1000, 1)

        without = await median_ms()
        await a.q("SELECT lease_acquire_range('t', 1, 100001, ttl => '5 min')")
        held = await median_ms()
        return verdict(f"about {without} ms", f"{held} ms", held < 5 * without + 5)


sys.exit(asyncio.run(main()))
