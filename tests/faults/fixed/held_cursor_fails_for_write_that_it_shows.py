"""A transaction writes rows, declares a held cursor over them, and commits. The client then leases each row that it fetches.
Nothing is written after the opening, and the cursor shows every write, so FETCH must go on. The control commits before DECLARE."""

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
    await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    await a.q("BEGIN; UPDATE t SET n = 1" + ("; COMMIT; BEGIN" if CONTROL else ""))
    await a.q("DECLARE c CURSOR WITH HOLD FOR SELECT id, n FROM t ORDER BY id; COMMIT")
    await a.q("FETCH c")
    await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
    got = await attempt(a, "FETCH c")
    return verdict([["2", "1"]], got, got == [["2", "1"]])


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
