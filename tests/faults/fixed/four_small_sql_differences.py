"""As in PostgreSQL 18: `lastval()` in an insert's SELECT sees that insert's earlier rows, LOCK TABLE may end a message
that begins with SET, an aggregate that a constant rules out is not computed, and `relnatts` counts dropped columns. The
control sends a statement beside each, which has the same answer."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE drawn (n serial, seen bigint); CREATE TABLE wide (a int, b int, c int);
    CREATE TABLE narrowed (a int, b int, c int); ALTER TABLE narrowed DROP b"""
CASES = [  # the statement, one beside it for the control, and PostgreSQL's answer to both
    (
        "SELECT nextval('drawn_n_seq'); INSERT INTO drawn (seen) SELECT lastval() FROM generate_series(1, 3) RETURNING seen",
        "SELECT nextval('drawn_n_seq'); INSERT INTO drawn (seen) VALUES (1), (2), (3) RETURNING seen",
        [["1"], ["1"], ["2"], ["3"]],
    ),
    ("SET lock_timeout = '5s'; LOCK TABLE wide", "LOCK TABLE wide; SET lock_timeout = '5s'", []),
    ("SELECT CASE WHEN 0 > 0 THEN sum(1 / 0) END", "SELECT CASE WHEN 0 > 0 THEN 1 / 0 END", [[None]]),
    (
        "SELECT relnatts FROM pg_class WHERE relname = 'narrowed'",
        "SELECT relnatts FROM pg_class WHERE relname = 'wide'",
        [["3"]],
    ),
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q(MADE)
        got, expected = [], []
        for statement, control, right in CASES:
            try:
                said = await conn.q(control if CONTROL else statement)
            except PgError as e:
                said = e.code
            if said != right:
                got.append((statement, said))
                expected.append((statement, right))
        return verdict(f"{expected}, as in PostgreSQL 18", got, not got)


sys.exit(asyncio.run(main()))
