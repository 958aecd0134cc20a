"""ROLLUP and GROUPING SETS give wrong rows when one key is an expression, with a literal, of another key.

A report such as GROUP BY ROLLUP (to_char(day, 'YYYY-MM'), day), sent as plain text over an indexed condition, loses
the month in its subtotals, and HAVING drops them. To share a plan, each literal is replaced by a parameter of its
own. The expression in the select list then no longer equals the one in GROUP BY, and is computed from the other
key, which a subtotal has as NULL. The control puts the same statements in parentheses, which keeps their literals
in place."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = [
    "CREATE TABLE sales (id int PRIMARY KEY, customer int, day date, code text, amount int)",
    "CREATE INDEX ON sales (customer)",
    "INSERT INTO sales VALUES (1, 5, '2027-01-05', 'US-NY', 10), (2, 5, '2027-01-06', 'US-LA', 20), (3, 5, '2027-02-01', 'DE-HH', 40)",
]
N = None
# The answers are PostgreSQL 18's.
CASES = [
    (f"({sql})" if CONTROL else sql, rows)
    for sql, rows in [
        (
            "SELECT to_char(day, 'YYYY-MM'), day, sum(amount) FROM sales WHERE customer = 5 "
            "GROUP BY ROLLUP (to_char(day, 'YYYY-MM'), day) ORDER BY day, sum(amount), count(*)",
            [
                ["2027-01", "2027-01-05", "10"],
                ["2027-01", "2027-01-06", "20"],
                ["2027-02", "2027-02-01", "40"],
                ["2027-01", N, "30"],
                ["2027-02", N, "40"],
                [N, N, "70"],
            ],
        ),
        (
            "SELECT code, sum(amount) FROM sales WHERE customer = 5 GROUP BY ROLLUP (left(code, 2), code) HAVING left(code, 2) = 'US' ORDER BY code",
            [["US-LA", "20"], ["US-NY", "10"], [N, "30"]],
        ),
        (
            "SELECT amount / 25 AS band, amount, count(*) FROM sales WHERE id BETWEEN 1 AND 3 "
            "GROUP BY GROUPING SETS ((amount / 25), (amount)) ORDER BY amount, band",
            [[N, "10", "1"], [N, "20", "1"], [N, "40", "1"], ["0", N, "2"], ["1", N, "1"]],
        ),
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
