"""A CASE whose condition has a volatile call must keep a subquery in its branch from failing for a row that never
reaches it. The control leaves the call out."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        when = "id > 1" if CONTROL else "id > 1 AND clock_timestamp() > '2000-01-01'"
        got = await ask(c, 1, f"SELECT CASE WHEN {when} THEN (SELECT 10 / (t.id - 1)) ELSE 0 END FROM t ORDER BY id")
        return verdict("0 and 10, as in PostgreSQL 18", got, got == [["0"], ["10"]])


sys.exit(asyncio.run(main()))
