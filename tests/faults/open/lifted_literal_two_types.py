"""A quoted literal that is compared with columns of two types is read as only the first of them.

In '2027-01-02 12:00' BETWEEN starts AND ends, with a date and a timestamp, the literal loses its time of day for
both comparisons, so a row that ended at 06:00 passes, and a DELETE removes it. To share a plan the literal is
replaced by one parameter, which takes the type of its first use. The control puts a WITH before each statement,
which keeps its literals in place."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = [
    "CREATE TABLE offers (id int PRIMARY KEY, starts date, ends timestamp, low real, high double precision)",
    "INSERT INTO offers VALUES (1, '2027-01-01', '2027-01-02 06:00', 0.05, 0.1)",
]
# The answers are PostgreSQL 18's.
CASES = [
    ("WITH unused AS (SELECT) " * CONTROL + sql, rows)
    for sql, rows in [
        ("SELECT id FROM offers WHERE id = 1 AND '2027-01-02 12:00' BETWEEN starts AND ends", []),
        ("SELECT id FROM offers WHERE id = 1 AND '0.1' BETWEEN low AND high", [["1"]]),
        ("SELECT id FROM offers WHERE id = 1 AND ('2027-01-02 06:00', 1) IN ((starts, 2), (ends, 1))", [["1"]]),
        ("DELETE FROM offers WHERE id = 1 AND '2027-01-02 12:00' BETWEEN starts AND ends RETURNING id", []),
    ]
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
