"""An INSERT .. SELECT whose source takes longer to read than the gap between two TRUNCATEs of its table is saved all the
same, as in PostgreSQL. In the control nobody truncates."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

SLOW_INSERT = "INSERT INTO t (v) SELECT count(*) FROM s a, s b WHERE a.v + b.v > 7"


async def truncate(conn):
    while os.environ.get("CONTROL") != "1":
        await conn.q("TRUNCATE t")
        await asyncio.sleep(0.05)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE s (v int PRIMARY KEY); INSERT INTO s SELECT generate_series(1, 4000)")
        await conn.q("CREATE TABLE t (n serial PRIMARY KEY, v int)")
        truncates = asyncio.create_task(truncate(conn))
        got = [await ask(c, node, SLOW_INSERT) for node in (2, 3, 4)]
        if not truncates.cancel():
            await truncates
        return verdict("three inserts", got, got == [[], [], []])


sys.exit(asyncio.run(main()))
