"""to_json(c) of a table that is left-joined and grouped by its primary key fails with 42803, for a column "found" that
the query does not have. In the control that table is joined by an inner join."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE orders (id int PRIMARY KEY, customer int); INSERT INTO orders VALUES (1, 1), (2, 1);
CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a')"""
JOIN = "JOIN" if CONTROL else "LEFT JOIN"
QUERY = f"SELECT to_json(c), count(*) FROM orders o {JOIN} customers c ON c.id = o.customer GROUP BY c.id"
EXPECTED = [['{"id":1,"name":"a"}', "2"]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = await ask(c, 2, QUERY)
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
