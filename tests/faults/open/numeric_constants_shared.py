"""Expressions that differ only in the scale of a numeric constant are taken for one, so a result has the wrong
decimals.

generate_series(0.1, 0.3, 0.10) steps by 0.1, and of two aggregates with 0.0 and 0.00 the second repeats the first.
In the control the constants differ in value too."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = ["CREATE TABLE t (id int PRIMARY KEY, n numeric)", "INSERT INTO t VALUES (1, NULL)"]
ONE = "1" if CONTROL else "0"
# The answers are PostgreSQL 18's.
CASES = [
    (f"SELECT * FROM generate_series({ONE}.1, {ONE}.3, 0.10)", [[f"{ONE}.1"], [f"{ONE}.20"], [f"{ONE}.30"]]),
    (f"SELECT sum(coalesce(n, {ONE}.0)), sum(coalesce(n, 0.00)) FROM t", [[f"{ONE}.0", "0.00"]]),
    (f"SELECT max(coalesce(n, {ONE}.0)) OVER (), max(coalesce(n, 0.000)) OVER () FROM t", [[f"{ONE}.0", "0.000"]]),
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
