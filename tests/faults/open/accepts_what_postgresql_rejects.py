"""A few statements that PostgreSQL 18 rejects are accepted. The control sends a statement beside each, which both reject
with the same code."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE t (id int PRIMARY KEY, s text); CREATE VIEW v AS SELECT s FROM t"""
CASES = [  # the statement, one beside it for the control, and PostgreSQL's answer to both
    ("COPY v TO STDOUT", "DROP TABLE v", "42809"),
    ("CREATE TABLE a (xmax int)", "CREATE TABLE a (x int, x int)", "42701"),
    (
        "CREATE TABLE b (p int CONSTRAINT twice NOT NULL, q int CONSTRAINT twice NOT NULL)",
        "CREATE TABLE b (p int CONSTRAINT twice CHECK (p > 0), q int CONSTRAINT twice CHECK (q > 0))",
        "42710",
    ),
    (
        'CREATE OR REPLACE VIEW v AS SELECT s COLLATE "POSIX" AS s FROM t',
        "CREATE OR REPLACE VIEW v AS SELECT id AS s FROM t",
        "42P16",
    ),
    (
        "WITH RECURSIVE r (s) AS (SELECT 'a'::varchar(2) UNION ALL SELECT s::varchar(5) FROM r WHERE false) SELECT * FROM r",
        "WITH RECURSIVE r (s) AS (SELECT 1 UNION ALL SELECT s::bigint FROM r WHERE false) SELECT * FROM r",
        "42804",
    ),
    ("SELECT 2; VACUUM t", "SELECT 2; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "25001"),
]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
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
