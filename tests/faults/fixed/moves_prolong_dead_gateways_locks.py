"""A gateway dies with a row locked. Its lock must end within seconds, though the row's tablet moves every 2 s. The
control moves nothing."""

import asyncio
import os
import sys
import time

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    doomed = 7 if await db.one(OWNER) == "8" else 8
    holder = await connect(c, doomed)
    await holder.q("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE")
    c.kill(doomed)
    began, write = time.monotonic(), asyncio.create_task(ask(c, 1, "UPDATE t SET n = 1 WHERE id = 1", 20))
    while not CONTROL and not write.done():
        owner = await db.one(OWNER)
        cli("drain", owner, "--no-wait", "--dir", c.dir(1))
        await asyncio.wait([write], timeout=2)
        cli("drain", owner, "--cancel", "--dir", c.dir(1))
    got = await write
    return verdict("the write ends within seconds", (got, round(time.monotonic() - began, 1)), got == [])


with cluster("--memory-mib 256 --row-cache-mib 16", 9) as c:
    sys.exit(asyncio.run(main(c)))
