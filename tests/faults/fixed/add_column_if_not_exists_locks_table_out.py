"""`ADD COLUMN IF NOT EXISTS` of a column that exists must leave the table usable. In the control the column is new."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

COLUMN = "other" if os.environ.get("CONTROL") == "1" else "n"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)") == []
        assert await ask(c, 1, f"ALTER TABLE t ADD COLUMN IF NOT EXISTS {COLUMN} int") == []
        got = [await ask(c, 2, sql) for sql in ("SELECT k FROM t", "INSERT INTO t VALUES (2, 2)")]
        return verdict([[["1"]], []], got, got == [[["1"]], []])


sys.exit(asyncio.run(main()))
