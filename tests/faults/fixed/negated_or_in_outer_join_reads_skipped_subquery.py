"""An outer join on NOT (x OR NOT key = subquery) must be answered. The control has the same condition as an AND."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE t (id int PRIMARY KEY, k int);
INSERT INTO t SELECT g, g % 5 FROM generate_series(0, 9999) g
"""
KEY = "(SELECT 10 / (z.id + 1) FROM t z WHERE z.id = a.k)"
QUERIES = [f"SELECT count(b.id) FROM t a LEFT JOIN t b ON NOT (a.k = 1 OR NOT b.id = {KEY})"]
CONTROLS = [f"SELECT count(b.id) FROM t a LEFT JOIN t b ON a.k <> 1 AND b.id = {KEY}"]
EXPECTED = [[["8000"]]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, own) for own in (CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES)]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
