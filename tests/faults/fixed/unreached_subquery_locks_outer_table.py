"""A locking subquery whose branch no row reaches must not wait for the leases of the table that its query reads.
The control's condition reads no row."""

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
        got = await ask(c, 1, f"SELECT CASE WHEN {WHEN} THEN (SELECT id FROM t FOR UPDATE NOWAIT) END FROM t")
        return verdict("NULL, as in PostgreSQL 18", got, got == [[None]])


sys.exit(asyncio.run(main()))
