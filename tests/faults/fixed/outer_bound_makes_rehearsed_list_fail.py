"""A list that casts only the rows that its own join keeps must not fail because the outer query has a bound on the tested column,
least of all if no row reaches it. In the control the bound is on an expression."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE fields (id int PRIMARY KEY, kind text);
INSERT INTO fields VALUES (0, 'Text'), (1, 'Number');
CREATE TABLE answers (id int PRIMARY KEY, field int, value text);
INSERT INTO answers SELECT g, g % 2, CASE WHEN g % 2 = 1 THEN g::text ELSE 'x' END FROM generate_series(1, 3000) g
"""
QUERIES = [
    "SELECT count(*) FROM answers WHERE id <= 2000 AND (field = 0 OR id IN (SELECT value::int FROM answers a JOIN fields f ON f.id = a.field WHERE kind = 'Number'))",
    "SELECT count(*) FROM answers WHERE id <= 2000 AND (id > 0 OR id IN (SELECT value::int FROM answers a JOIN fields f ON f.id = a.field WHERE kind = 'Number'))",
    "SELECT count(*) FROM answers WHERE id <= 2000 AND (id NOT IN (SELECT value::int FROM answers a JOIN fields f ON f.id = a.field WHERE kind = 'Number') OR field = 1)",
]
CONTROLS = [
    "SELECT count(*) FROM answers WHERE id + 0 <= 2000 AND (field = 0 OR id IN (SELECT value::int FROM answers a JOIN fields f ON f.id = a.field WHERE kind = 'Number'))",
    "SELECT count(*) FROM answers WHERE id + 0 <= 2000 AND (id > 0 OR id IN (SELECT value::int FROM answers a JOIN fields f ON f.id = a.field WHERE kind = 'Number'))",
    "SELECT count(*) FROM answers WHERE id + 0 <= 2000 AND (id NOT IN (SELECT value::int FROM answers a JOIN fields f ON f.id = a.field WHERE kind = 'Number') OR field = 1)",
]
EXPECTED = [[["2000"]], [["2000"]], [["2000"]]]


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        queries = CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES
        got = [await ask(c, 1, sql, 15) for sql in queries]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
