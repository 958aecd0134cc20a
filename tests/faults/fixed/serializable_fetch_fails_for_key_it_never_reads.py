"""A SERIALIZABLE cursor reads keys 1 and 2. Another client writes key 3, which the first then leases. FETCH must go on.
The control runs at REPEATABLE READ."""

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
    a, b = await connect(c, 1), await connect(c, 2)
    await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    level = "REPEATABLE READ" if CONTROL else "SERIALIZABLE"
    await a.q(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR SELECT id FROM t WHERE id IN (1, 2)")
    await b.q("UPDATE t SET n = 7 WHERE id = 3")
    await a.q("SELECT lease_acquire('t', 3, ttl => '1 min')")
    got = await attempt(a, "FETCH c")
    return verdict([["1"]], got, got == [["1"]])


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
