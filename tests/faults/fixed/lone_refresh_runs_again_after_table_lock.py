"""A REFRESH by itself must keep the rows that it has read, though its table is then locked and changed.

It waits for the catalog once it has read them. A block that had read them would fail, and the refresh would start again."""

import asyncio
import sys

from lib import connect, verdict
from shared import shared_cluster

SETUP = """CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE TABLE other (id int);
    CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t WITH NO DATA"""
WAITS = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'REFRESH%' AND cardinality(pg_blocking_pids(pid)) > 0"


async def main(c):
    refresher, definer, writer = [await connect(c, 1) for _ in range(3)]
    await writer.q(SETUP)
    await definer.q("BEGIN; COMMENT ON TABLE other IS 'holds the catalog'")
    refresh = asyncio.create_task(refresher.q("REFRESH MATERIALIZED VIEW total"))
    async with asyncio.timeout(20):
        while await writer.one(WAITS) == "0":
            await asyncio.sleep(0.05)
    await writer.q("BEGIN; LOCK TABLE t; UPDATE t SET n = 2; COMMIT")
    await definer.q("ROLLBACK")
    await refresh
    got = await writer.one("TABLE total")
    return verdict("1", got, got == "1")


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
