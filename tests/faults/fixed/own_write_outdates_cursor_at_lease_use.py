"""A client has one lease from before it opens a cursor, and is the only writer. Each of its transactions uses the lease, fetches a
key and saves its progress. All must succeed. In the control the lease is attached, and there is no lease_use."""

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
        a = await connect(c, 1)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        token = await a.one(f"SELECT lease_acquire('t', 1, ttl => '1 min', attach => {CONTROL})")
        await a.q("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id")
        use = "" if CONTROL else f"SELECT lease_use('t', 1, {token});"
        got = []
        for _ in range(2):
            await a.q(f"BEGIN; {use}")
            got.append(await attempt(a, "FETCH c; UPDATE t SET n = n + 1 WHERE id = 1; COMMIT"))
        return verdict([[["1"]], [["2"]]], got, got == [[["1"]], [["2"]]])


sys.exit(asyncio.run(main()))
