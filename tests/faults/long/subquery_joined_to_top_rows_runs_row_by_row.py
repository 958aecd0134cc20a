"""A subquery that joins a table to a top 20 and takes its first row is answered for many outer rows at once. Row by row it takes
about a minute. The answer is PostgreSQL 18's."""

import asyncio
import sys

from lib import ask, cluster, verdict

MADE = """CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(1, 10000);
    CREATE TABLE orders (id int PRIMARY KEY, customer int, at int, item int, note text); CREATE INDEX ON orders (customer, at);
    INSERT INTO orders SELECT g, g % 50000 + 1, g::bigint * 7919 % 300007, g % 9973, md5(g::text) FROM generate_series(1, 300000) g"""
QUERY = """WITH top AS (SELECT item FROM orders ORDER BY note LIMIT 20)
    SELECT count(*), sum((SELECT at FROM orders o JOIN top USING (item) WHERE o.customer = c.id ORDER BY at LIMIT 1)) FROM customers c"""
EXPECTED = [["10000", "17965154"]]


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        got = await ask(c, 1, QUERY, 15)
        return verdict(f"{EXPECTED}", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
