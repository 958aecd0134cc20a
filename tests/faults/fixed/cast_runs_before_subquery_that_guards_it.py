"""In `a OR (subquery AND cast)` the cast is made only for rows that pass the subquery. The control says so with CASE."""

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
    "SELECT count(*) FROM answers WHERE id < 0 OR field IN (SELECT id FROM fields WHERE lower(kind) = 'number') AND value::int > 5",
    "SELECT count(*) FROM answers WHERE id < 0 OR (SELECT lower(kind) FROM fields f WHERE f.id = field) = 'number' AND value::int > 5",
    "SELECT count(*) FROM answers WHERE id < 0 OR EXISTS (SELECT FROM fields f WHERE f.id = field AND kind = 'Number') AND value::int > 5",
]
CONTROLS = [
    "SELECT count(*) FROM answers WHERE id < 0 OR CASE WHEN field IN (SELECT id FROM fields WHERE lower(kind) = 'number') THEN value::int > 5 END",
    "SELECT count(*) FROM answers WHERE id < 0 OR CASE WHEN (SELECT lower(kind) FROM fields f WHERE f.id = field) = 'number' THEN value::int > 5 END",
    "SELECT count(*) FROM answers WHERE id < 0 OR CASE WHEN EXISTS (SELECT FROM fields f WHERE f.id = field AND kind = 'Number') THEN value::int > 5 END",
]
EXPECTED = [[["1497"]], [["1497"]], [["1497"]]]


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        queries = CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES
        got = [await ask(c, 1, sql, 15) for sql in queries]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
