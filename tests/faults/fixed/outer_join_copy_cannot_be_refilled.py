"""CREATE TABLE AS copies an outer join, whose padded column has a NOT NULL domain. Filling the copy again with the same
query works in PostgreSQL and 0.4.0, but fails with 23502. CONTROL=1 gives the join a match."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

USER = 1 if os.environ.get("CONTROL") == "1" else 2
QUERY = "SELECT o.id, u.mail FROM orders o LEFT JOIN users u ON u.id = o.who"
SETUP = [
    "CREATE DOMAIN email AS text NOT NULL",
    "CREATE TABLE users (id int PRIMARY KEY, mail email); INSERT INTO users VALUES (1, 'a@b')",
    f"CREATE TABLE orders (id int PRIMARY KEY, who int); INSERT INTO orders VALUES (1, {USER})",
    f"CREATE TABLE report AS {QUERY}",
]


async def main(c):
    for sql in SETUP:
        assert await ask(c, 1, sql) == []
    got = await ask(c, 1, f"TRUNCATE report; INSERT INTO report {QUERY} RETURNING id")
    return verdict([["1"]], got, got == [["1"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
