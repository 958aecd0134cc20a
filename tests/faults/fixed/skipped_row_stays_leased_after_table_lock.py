"""`ON CONFLICT DO NOTHING` that has waited behind `LOCK TABLE` keeps the lease of the row that it skips, so that row's
writers wait for its transaction. The control locks no table."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        locker, skipper = await connect(c, 1), await connect(c, 2)
        await locker.q("BEGIN" if CONTROL else "BEGIN; LOCK TABLE t IN SHARE MODE")
        await skipper.q("BEGIN")
        insert = asyncio.create_task(skipper.q("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"))
        while not insert.done() and not await ask(
            c, 2, "SELECT pid FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
        ):
            await asyncio.sleep(0.05)
        await locker.q("COMMIT")
        await insert
        await asyncio.sleep(0.5)
        got = await ask(c, 1, "SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT")
        return verdict([["1"]], got, got == [["1"]])


sys.exit(asyncio.run(main()))
