"""A subquery in a branch that few rows or none reach joins on a column with few values. It must not be run for all rows
beforehand. The control has too few outer rows for that."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

MADE = """
CREATE TABLE orders (id int PRIMARY KEY, shop int, amount int);
INSERT INTO orders SELECT g, g % 3, g % 9973 FROM generate_series(1, 200000) g;
CREATE TABLE few AS SELECT * FROM orders WHERE id < 900
"""
QUERIES = [
    "SELECT count(CASE WHEN id < 5 THEN (SELECT count(*) FROM orders a JOIN orders b ON a.shop = b.shop WHERE a.id = x.id AND b.amount > a.amount * 2) END) FROM orders x",
    "SELECT count(*) FILTER (WHERE id < 5) FROM orders x WHERE id > 0 OR id IN (SELECT a.amount + b.amount FROM orders a JOIN orders b ON a.shop = b.shop)",
]
CONTROLS = [
    "SELECT count(CASE WHEN id < 5 THEN (SELECT count(*) FROM orders a JOIN orders b ON a.shop = b.shop WHERE a.id = x.id AND b.amount > a.amount * 2) END) FROM few x",
    "SELECT count(*) FILTER (WHERE id < 5) FROM few x WHERE id > 0 OR id IN (SELECT a.amount + b.amount FROM orders a JOIN orders b ON a.shop = b.shop)",
]
EXPECTED = [[["4"]], [["4"]]]


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        queries = CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES
        got = [await ask(c, 1, sql, 10) for sql in queries]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
