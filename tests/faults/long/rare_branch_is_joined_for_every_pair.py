"""Five new users of 100,000 are checked for a twin. The subquery must not be answered for all the others, pair by pair.
In the control it computes on a pair of rows, and so stays guarded."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

MADE = """
CREATE TABLE users (id int PRIMARY KEY, is_new bool, email text, phone int);
INSERT INTO users SELECT g, g <= 5, md5(g::text), g FROM generate_series(1, 100000) g
"""
QUERIES = [
    "SELECT count(*) FROM users u WHERE NOT is_new OR NOT EXISTS (SELECT FROM users o WHERE o.id <> u.id AND (lower(o.email) = lower(u.email) OR o.phone = u.phone))",
]
CONTROLS = [
    "SELECT count(*) FROM users u WHERE NOT is_new OR NOT EXISTS (SELECT FROM users o WHERE o.id <> u.id AND (lower(o.email) = lower(u.email) OR o.phone - u.phone = 0))",
]
EXPECTED = [[["100000"]]]


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        queries = CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES
        got = [await ask(c, 1, sql, 15) for sql in queries]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
