"""A cursor waits before it takes its snapshot, and so shows a write that is later than its start. Under a lease on that row,
FETCH must go on. The control writes before the cursor starts."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

WRITE = "UPDATE t SET n = 1 WHERE n = 0"
DECLARE = "BEGIN; DECLARE c CURSOR FOR WITH turn AS (SELECT pg_advisory_xact_lock(1)) SELECT n FROM turn, t"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        reader, writer = await connect(c, 1), await connect(c, 2)
        await writer.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await writer.q("SELECT pg_advisory_lock(1);" + (WRITE if os.environ.get("CONTROL") else ""))
        opening = asyncio.create_task(reader.q(DECLARE))
        while not opening.done() and not await writer.q(
            "SELECT 1 FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
        ):
            await asyncio.sleep(0.02)
        await writer.q(WRITE)
        await writer.q("SELECT pg_advisory_unlock(1)")
        await opening
        await reader.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        try:
            got = await reader.one("FETCH c")
        except PgError as error:
            got = error.code
        await reader.q("ROLLBACK; SELECT lease_release()")
        return verdict("1", got, got == "1")


sys.exit(asyncio.run(main()))
