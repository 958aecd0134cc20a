"""A `bpchar` column keeps trailing spaces, a constant fails inside a subquery too, and a subquery fails only if its
branch is reached. The control asks a query beside each, which has the same answer."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [  # the query, one beside it for the control, and PostgreSQL's answer to both
    ("octet_length(code) FROM t", "octet_length(code::char(3)) FROM t", "3"),
    (
        "(SELECT CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM t)",
        "CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END FROM t",
        "22012",
    ),
    (
        "CASE WHEN id < 0 THEN (SELECT 1 / (id - 1) FROM t) ELSE 0 END FROM t",
        "CASE WHEN id < 0 THEN (SELECT 1 / (t.id - 1)) ELSE 0 END FROM t",
        "0",
    ),
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, code bpchar); INSERT INTO t VALUES (1, 'a  ')")
        got, expected = [], []
        for query, control, right in CASES:
            try:
                said = await conn.one("SELECT " + (control if CONTROL else query))
            except PgError as e:
                said = e.code
            if said != right:
                got.append((query, said))
                expected.append((query, right))
        return verdict(f"{expected}, as in PostgreSQL 18", got, not got)


sys.exit(asyncio.run(main()))
