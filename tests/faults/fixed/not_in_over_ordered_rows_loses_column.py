"""NOT IN over sorted or listed rows that have a subquery behind OR must be answered. The control has constants there."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE orders (id int PRIMARY KEY, region int);
INSERT INTO orders SELECT g, g % 5 FROM generate_series(1, 3000) g;
CREATE TABLE closed (id int PRIMARY KEY);
INSERT INTO closed VALUES (1), (2)
"""
FIRSTS = "(SELECT DISTINCT ON (region) region, id FROM orders ORDER BY region, id) first"
if os.environ.get("CONTROL") == "1":
    TESTS = ["region IN (1, 2)", "x IN (1, 2)"]
else:
    TESTS = ["EXISTS (SELECT FROM closed WHERE closed.id = first.region)", "x IN (SELECT id FROM closed)"]
LISTS = [
    f"SELECT region FROM {FIRSTS} WHERE id = 3 OR {TESTS[0]}",
    f"SELECT x FROM (VALUES (1), (2), (3)) v(x) WHERE x < 2 OR {TESTS[1]}",
]
EXPECTED = [[["1200"]], [["1800"]]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, f"SELECT count(*) FROM orders WHERE region NOT IN ({own})") for own in LISTS]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
