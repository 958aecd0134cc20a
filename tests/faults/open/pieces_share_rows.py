"""A statement that runs in two stages gives its second stage the rows that the first one looked up.

A stage is a WITH query or subquery with FOR UPDATE or nextval(). If that stage and the rest of the statement each
find rows through an index and hand them to the engine (for a window, a full join or random()), the rest of the
statement gets the stage's rows instead of its own. A SELECT then returns rows that fail its WHERE, even rows of
another table, and an UPDATE overwrites the wrong rows and commits. The control sets leasegrid.workers, which turns
lookups off."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = (
    [
        "CREATE TABLE orders (id int PRIMARY KEY, customer int)",
        "CREATE INDEX ON orders (customer)",
        "INSERT INTO orders SELECT i, i / 3 FROM generate_series(0, 299) i",  # customer 1 has 3, 4, 5; customer 2 has 6, 7, 8
        "CREATE TABLE drivers (id int PRIMARY KEY, depot int)",
        "CREATE INDEX ON drivers (depot)",
        "INSERT INTO drivers SELECT i, i / 3 FROM generate_series(0, 299) i",  # depot 50 has 150, 151, 152
        "CREATE SEQUENCE s",
    ]
    + ["SET leasegrid.workers = 1"] * CONTROL
)
# The answers are PostgreSQL 18's.
CASES = [
    (
        "WITH driver AS (SELECT id FROM drivers WHERE depot = 50 ORDER BY random() LIMIT 1 FOR UPDATE) "
        "SELECT o.id, row_number() OVER (ORDER BY o.id) FROM orders o WHERE customer = 2 AND EXISTS (SELECT FROM driver) ORDER BY 1",
        [["6", "1"], ["7", "2"], ["8", "3"]],
    ),
    (
        "WITH a AS (SELECT nextval('s'), id, row_number() OVER (ORDER BY id) n FROM orders WHERE customer = 1), "
        "b AS (SELECT id, row_number() OVER (ORDER BY id) n FROM orders WHERE customer = 2) "
        "SELECT a.id, b.id FROM a JOIN b USING (n) ORDER BY 1",
        [["3", "6"], ["4", "7"], ["5", "8"]],
    ),
    # Marks all but the first order of customer 2.
    (
        "WITH driver AS (SELECT id FROM drivers WHERE depot = 50 ORDER BY random() LIMIT 1 FOR UPDATE) "
        "UPDATE orders o SET customer = -1 FROM driver, "
        "(SELECT id, row_number() OVER (ORDER BY id) n FROM orders WHERE customer = 2) x WHERE n > 1 AND x.id = o.id",
        [],
    ),
    ("SELECT id FROM orders WHERE customer = -1 ORDER BY 1", [["7"], ["8"]]),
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
