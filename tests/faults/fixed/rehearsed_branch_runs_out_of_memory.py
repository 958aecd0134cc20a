"""A subquery in a branch that one row or none reaches must not fail for memory because all its rows are joined to all outer rows.
The control has too few outer rows for that."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

MADE = """
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO notes SELECT g, md5(g::text) FROM generate_series(1, 200000) g;
CREATE TABLE many AS SELECT * FROM notes WHERE id <= 30000;
CREATE TABLE few AS SELECT * FROM notes WHERE id <= 900
"""
QUERIES = [
    "SELECT count(*) > 0 FROM many n WHERE id > 0 OR EXISTS (SELECT FROM notes o WHERE repeat(o.body, 100) = n.body)",
    "SELECT count(*) > 0 FROM many n WHERE id > 1 OR body < ALL (SELECT repeat(body, 100) || 'z' FROM notes WHERE id > 1) IS NOT NULL",
]
CONTROLS = [
    "SELECT count(*) > 0 FROM few n WHERE id > 0 OR EXISTS (SELECT FROM notes o WHERE repeat(o.body, 100) = n.body)",
    "SELECT count(*) > 0 FROM few n WHERE id > 1 OR body < ALL (SELECT repeat(body, 100) || 'z' FROM notes WHERE id > 1) IS NOT NULL",
]
EXPECTED = [[["t"]], [["t"]]]


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        queries = CONTROLS if os.environ.get("CONTROL") == "1" else QUERIES
        got = [await ask(c, 1, sql, 60) for sql in queries]
        return verdict(f"{EXPECTED}, as in PostgreSQL 18", got, got == EXPECTED)


sys.exit(asyncio.run(main()))
