"""In a write, a locking subquery must take no leases if no row reaches its branch. The control's condition reads no
row."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

WHEN = "1 < 0" if os.environ.get("CONTROL") == "1" else "id < 0"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        holder = await connect(c, 1)
        await holder.q("BEGIN; SELECT FROM t FOR UPDATE")
        value = f"CASE WHEN {WHEN} THEN (SELECT id FROM t FOR UPDATE NOWAIT) END"
        got = await ask(c, 1, f"INSERT INTO t SELECT coalesce({value}, 2) FROM t RETURNING id")
        return verdict("2, as in PostgreSQL 18", got, got == [["2"]])


sys.exit(asyncio.run(main()))
