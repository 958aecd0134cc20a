"""At SERIALIZABLE, a locking subquery in a query that scans a table waits for its row in spite of NOWAIT. The control is
at READ COMMITTED."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

LEVEL = "READ COMMITTED" if os.environ.get("CONTROL") == "1" else "SERIALIZABLE"
MADE = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int); INSERT INTO t VALUES (1); INSERT INTO u TABLE t"
QUERY = "SELECT (SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT) FROM u"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        holder = await connect(c, 1)
        await holder.q("BEGIN; SELECT FROM t FOR UPDATE")
        got = await ask(c, 1, f"BEGIN ISOLATION LEVEL {LEVEL}; SET statement_timeout = '3 s'; {QUERY}")
        return verdict("55P03, as in PostgreSQL 18", got, "55P03" in got)


sys.exit(asyncio.run(main()))
