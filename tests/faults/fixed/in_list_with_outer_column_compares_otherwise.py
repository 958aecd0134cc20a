"""In an IN list, what reads no column of its own query takes the list's common type, as in PostgreSQL. The control uses =."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE t (id int PRIMARY KEY, c char(3), v varchar(4), r real, n numeric);
INSERT INTO t VALUES (1, 'a', 'a ', 0.1, 0.1)
"""
QUERIES = [
    "SELECT (SELECT b.v IN (a.c, 'x') FROM t b), (SELECT b.r IN (a.n, 5) FROM t b) FROM t a",
    "SELECT r IN (n, 5), r IN ((SELECT 0.1), 5) FROM t",
    "SELECT r IN ((SELECT a.n), 5), id < 0 OR r IN ((SELECT n FROM t), 5) FROM t a",
    "SELECT r IN (max(n), 5), r IN (count(*) / 10.0, 5) FROM t GROUP BY r",
]
CONTROLS = ["SELECT (SELECT b.v = a.c::varchar FROM t b), (SELECT b.r = a.n::real FROM t b) FROM t a"] * 4
EXPECTED = [[["f", "t"]]] * 4


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, own) for own in (CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES)]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
