"""A subquery that repeats a key's expression must see its column in a grouping set that has only that. The control
spells it otherwise."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE t (k int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 1), (2, 2)
"""
QUERIES = ["SELECT (SELECT k + 1) FROM t GROUP BY GROUPING SETS ((k + 1), (k)) HAVING k = 1"]
CONTROLS = ["SELECT (SELECT 1 + k) FROM t GROUP BY GROUPING SETS ((k + 1), (k)) HAVING k = 1"]
EXPECTED = [[["2"]]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, own) for own in (CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES)]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
