"""After an ADD COLUMN is rolled back, joins that filter on the next column to be added fail with XX000.

A join inside the transaction leaves a sample of the table in the node's cache, under the new column's position. A
later column of another type gets that position, and the planner then runs its filter over the old sample, and
panics. That lasts for the five minutes that a sample is kept. The control runs no join inside the transaction that
is rolled back."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
JOIN = "SELECT count(*) FROM t a JOIN t b ON a.id = b.k WHERE "
SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, k int)",
    "INSERT INTO t SELECT i, i % 1000 FROM generate_series(1, 40000) i",
    "BEGIN",
    "ALTER TABLE t ADD COLUMN x int DEFAULT 1",
    "SELECT" if CONTROL else JOIN + "a.x = 1",
    "ROLLBACK",
    "ALTER TABLE t ADD COLUMN x text DEFAULT 'abc'",
]
CASES = [(JOIN + "strpos(a.x, 'b') = 2", [["39960"]])] * 2


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16") as c:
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
