"""One client keeps updating a row. Another opens a cursor, acquires the row's lease and fetches it. It must get what a SELECT
then reads under that lease, or 40001. The control opens the cursor at REPEATABLE READ."""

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
        done, stale = asyncio.Event(), []

        async def update():
            while not done.is_set():
                await b.q("UPDATE t SET n = n + 1 WHERE id = 1")

        writer = asyncio.create_task(update())
        level, read = "REPEATABLE READ" if CONTROL else "READ COMMITTED", "SELECT n FROM t WHERE id = 1"
        for _ in range(100):
            await a.q(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR {read}")
            await a.q("SELECT lease_acquire('t', 1, ttl => '1 min', wait => '1 min')")
            fetched = await attempt(a, "FETCH c")
            await a.q("ROLLBACK")
            if fetched not in ("40001", saved := await a.q(read)):
                stale.append((fetched, saved))
            await a.q("SELECT lease_release()")
        done.set()
        await writer
        return verdict("no stale row in 100 rounds", f"{len(stale)}; (fetched, saved) = {stale[:3]}", not stale)


sys.exit(asyncio.run(main()))
