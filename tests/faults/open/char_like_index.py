"""LIKE on a char(n) column misses rows when the column has an index or begins the primary key.

A pattern sees the padding of char(n), but keys are stored without it. If the pattern's fixed start ends in a space,
the key range leaves out every value that has only padding there. The same query finds those rows without the index.
UPDATE and DELETE miss them too. The control uses the same table with no index or key on the column."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = [
    "CREATE TABLE ports (id int PRIMARY KEY, code char(6))",
    "INSERT INTO ports VALUES (1, 'NY'), (2, 'NY JFK'), (3, 'NYC'), (4, 'LA')",
    "CREATE TABLE codes (code char(6) %s)" % ("" if CONTROL else "PRIMARY KEY"),
    "INSERT INTO codes SELECT code FROM ports",
] + ["CREATE INDEX ON ports (code)"] * (not CONTROL)
# The answers are PostgreSQL 18's.
CASES = [
    ("SELECT id FROM ports WHERE code LIKE 'NY %' ORDER BY id", [["1"], ["2"]]),
    ("SELECT id FROM ports WHERE code LIKE 'LA    '", [["4"]]),
    ("SELECT count(*) FROM codes WHERE code LIKE 'NY %'", [["2"]]),
    ("DELETE FROM ports WHERE code LIKE 'LA %' RETURNING id", [["4"]]),
    ("SET leasegrid.workers = 4", []),
    ("SELECT count(*) FROM codes WHERE code LIKE 'NY %'", [["2"]]),
]


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16") as c:
        conn, bad = await connect(c, 1), 0
        for sql in SETUP:
            await conn.q(sql)
        for sql, expected in CASES:
            try:
                got = await conn.q(sql)
            except PgError as e:
                got = f"ERROR {e}"
            print(sql)
            bad |= verdict(expected, got, got == expected)
        return bad


sys.exit(asyncio.run(main()))
