"""A client with an open cursor acquires a lease again by its name. The earlier user then saves a write. The client fetches the row
and updates it. No increment may be lost. In the control it reads the row with a SELECT."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        acquire = "SELECT lease_acquire('t', 1, ttl => '1 min', request_id => 'job')"
        read = "SELECT n FROM t WHERE id = 1"
        await b.q(acquire)
        await a.q(f"DECLARE c CURSOR WITH HOLD FOR {read}")
        await a.q(acquire)
        n = 100 if await attempt(b, "UPDATE t SET n = n + 100 WHERE id = 1") == [] else 0
        seen = await attempt(a, read if CONTROL else "FETCH c")
        if seen != "40001":
            await a.q(f"UPDATE t SET n = {seen[0][0]} + 1 WHERE id = 1")
            n += 1
        got = await a.one(read)
        return verdict(f"n = {n}", f"the holder read {seen}, and n = {got}", got == str(n))


sys.exit(asyncio.run(main()))
