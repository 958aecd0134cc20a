"""A subquery in a branch that no row reaches raises nothing, whatever the class of its error. The control has too few outer
rows for a rehearsal."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """
CREATE TABLE users (id int PRIMARY KEY, name text);
INSERT INTO users SELECT g, 'n' FROM generate_series(1, 3000) g;
CREATE TABLE few AS SELECT * FROM users WHERE id < 900;
CREATE TABLE rules (id int PRIMARY KEY, pattern text, zone text);
INSERT INTO rules VALUES (1, '(a)' || chr(92) || '1', 'N16')
"""
QUERIES = [
    "SELECT count(*) > 0 FROM users WHERE id > 0 OR name IN (SELECT 'x' FROM rules WHERE 'aa' ~ pattern)",
    "SELECT count(*) > 0 FROM users WHERE id > 0 OR id IN (SELECT extract(hour FROM now() AT TIME ZONE zone) FROM rules)",
]
CONTROLS = [
    "SELECT count(*) > 0 FROM few WHERE id > 0 OR name IN (SELECT 'x' FROM rules WHERE 'aa' ~ pattern)",
    "SELECT count(*) > 0 FROM few WHERE id > 0 OR id IN (SELECT extract(hour FROM now() AT TIME ZONE zone) FROM rules)",
]
EXPECTED = [[["t"]], [["t"]]]


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        queries = CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES
        got = [await ask(c, 1, sql, 15) for sql in queries]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
