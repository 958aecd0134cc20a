"""As in PostgreSQL 18, a view must not be replaced by one whose column has another collation. The control changes the
column's type."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE t (id int PRIMARY KEY, s text); CREATE VIEW v AS SELECT s FROM t"""
CASES = [  # the statement, one beside it for the control, and PostgreSQL's answer to both
    (
        'CREATE OR REPLACE VIEW v AS SELECT s COLLATE "POSIX" AS s FROM t',
        "CREATE OR REPLACE VIEW v AS SELECT id AS s FROM t",
        "42P16",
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
