"""An UPDATE that finds no row at its snapshot does not wait for LOCK TABLE, so it misses the row that the lock's
holder inserts. PostgreSQL waits, and updates that row. In the control the UPDATE also finds an older row."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await a.q("BEGIN; LOCK TABLE t; INSERT INTO t VALUES (2, 0)")
        update = asyncio.create_task(b.q(f"UPDATE t SET n = 1 WHERE id >= {1 if CONTROL else 2}"))
        await asyncio.sleep(1)
        waited = not update.done()
        await a.q("COMMIT")
        await update
        n = await a.one("SELECT n FROM t WHERE id = 2")
        return verdict("waited: True; n = 1", f"waited: {waited}; n = {n}", waited and n == "1")


sys.exit(asyncio.run(main()))
