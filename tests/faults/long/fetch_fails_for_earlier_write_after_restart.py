"""A node restarts, and a client writes through it. After that is confirmed, a client of another node opens a cursor and leases a row.
Nothing is written after the opening, so FETCH must go on. The control restarts no node."""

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
    await asyncio.sleep(10)  # The clocks of a new cluster differ too.
    got = []
    for i in range(6):
        await a.q(f"CREATE TABLE f{i} (id int PRIMARY KEY, n int); INSERT INTO f{i} VALUES (1, 0), (2, 0)")
    for i in range(6):
        if not CONTROL:
            c.kill(4)
            c.start(4)
        writer = await connect(c, 4)
        await writer.q(f"UPDATE f{i} SET n = 1")
        await a.q(f"BEGIN; DECLARE c CURSOR FOR SELECT n FROM f{i}")
        await a.q(f"SELECT lease_acquire('f{i}', 1, ttl => '1 min', wait => '1 min')")
        got.append(await attempt(a, "FETCH c"))
        await a.q("ROLLBACK; SELECT lease_release()")
    return verdict("1 each time", got, all(rows == [["1"]] for rows in got))


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
