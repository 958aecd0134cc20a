"""A SERIALIZABLE cursor opens under a lease, which then expires. Another client writes the row, and the first leases it anew.
FETCH must show the write or fail. The control runs at READ COMMITTED."""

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
    b = await connect(c, 2)
    await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    level = "READ COMMITTED" if CONTROL else "SERIALIZABLE"
    await a.q("SELECT lease_acquire('t', 2, ttl => '1 s')")
    await a.q(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR SELECT n FROM t WHERE id = 2")
    await asyncio.sleep(2)
    await b.q("UPDATE t SET n = 7 WHERE id = 2")
    await a.q("SELECT lease_acquire('t', 2, ttl => '1 min')")
    got = await attempt(a, "FETCH c")
    print(
        "then:",
        [
            await attempt(a, sql)
            for sql in ("UPDATE t SET n = 1 WHERE id = 2", "COMMIT", "SELECT n FROM t WHERE id = 2")
        ],
    )
    return verdict("40001, 55L01 or 7", got, got in ("40001", "55L01", [["7"]]))


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
