"""A client opens a cursor, acquires a row's lease, and only then fetches that row. Another client has saved a write to it
before the grant. The holder must see that write, or get 40001. In the control it reads with a SELECT at REPEATABLE READ."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
READ = "SELECT n FROM t WHERE id = 1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, other = await connect(c, 1), await connect(c, 2)
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await holder.q(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1" if CONTROL else f"BEGIN; DECLARE c CURSOR FOR {READ}"
        )
        await other.q("SELECT lease_acquire('t', 1)")
        await other.q("UPDATE t SET n = n + 100 WHERE id = 1 RETURNING lease_release()")
        try:
            await holder.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
            seen = await holder.one(READ if CONTROL else "FETCH c")
            await holder.q(f"UPDATE t SET n = {seen} + 1 WHERE id = 1; COMMIT")
        except PgError as error:
            seen = error.code
        n = await other.one(READ)
        return verdict(
            "the holder reads 100 and n = 101, or it gets 40001 and n = 100",
            f"the holder got {seen}, and n = {n}",
            (seen, n) in [("100", "101"), ("40001", "100")],
        )


sys.exit(asyncio.run(main()))
