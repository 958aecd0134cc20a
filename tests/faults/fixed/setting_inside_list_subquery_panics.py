"""A subquery over a row's array can compare with a scalar subquery. The control has a constant."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE orders (id int PRIMARY KEY, sizes int[]);
INSERT INTO orders SELECT g, ARRAY[g % 5, g] FROM generate_series(1, 3000) g;
CREATE TABLE settings (id int PRIMARY KEY, v int);
INSERT INTO settings VALUES (1, 5), (2, 7)
"""
QUERIES = [
    "SELECT sum(cardinality(ARRAY(SELECT x FROM unnest(sizes) x WHERE x > (SELECT v FROM settings WHERE id = 1)))) FROM orders",
    "SELECT count(*) FROM orders WHERE EXISTS (SELECT FROM unnest(sizes) x WHERE x > (SELECT v FROM settings ORDER BY id LIMIT 1))",
]
CONTROLS = [
    "SELECT sum(cardinality(ARRAY(SELECT x FROM unnest(sizes) x WHERE x > 5))) FROM orders",
    "SELECT count(*) FROM orders WHERE EXISTS (SELECT FROM unnest(sizes) x WHERE x > 5)",
]
EXPECTED = [[["2995"]], [["2995"]]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, own) for own in (CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES)]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
