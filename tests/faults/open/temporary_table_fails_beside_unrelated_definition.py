"""A REPEATABLE READ block makes a temporary table, and another client then makes an unrelated table. The block must go
on, as in PostgreSQL. In the control it is at READ COMMITTED."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

LEVEL = "READ COMMITTED" if os.environ.get("CONTROL") == "1" else "REPEATABLE READ"


async def main(c):
    block = await connect(c, 1)
    await block.q(f"BEGIN ISOLATION LEVEL {LEVEL}; CREATE TEMPORARY TABLE scratch AS SELECT 1 AS n")
    other = asyncio.create_task(ask(c, 2, "CREATE TABLE unrelated (n int)"))
    await asyncio.wait([other], timeout=3)
    got, _ = await asyncio.gather(block.q("TABLE scratch; COMMIT"), other, return_exceptions=True)
    return verdict("it commits", got, got == [["1"]])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
