"""A percentile's fraction is NULL where it reads a key that its grouping set lacks. The control spells that out."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE t (k int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 1), (2, 2)
"""
MIDDLE = "SELECT percentile_cont({}) WITHIN GROUP (ORDER BY v) FROM t GROUP BY ROLLUP (k) ORDER BY k"
QUERIES = [MIDDLE.format("k / 2.0")]
CONTROLS = [MIDDLE.format("0.5").replace("(ORDER BY v)", "(ORDER BY v) * k / k")]
EXPECTED = [[["1"], ["2"], [None]]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, own) for own in (CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES)]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
