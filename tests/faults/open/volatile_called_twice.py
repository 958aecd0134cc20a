"""nullif and IN make a volatile call twice for one row, for some types, and so give answers that no value could.

nullif(x, 1.0) returns 1 when x is a random real, date or timestamp that is compared with a wider type. A random
jsonb that is 0 or 1 is found in neither of ('0', '1'). The control uses double precision and integers."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = []
FLOAT, WRAP = ("float8", "") if CONTROL else ("real", "to_jsonb")
DAY = "timestamp" if CONTROL else "date"
ROWS = "FROM generate_series(1, 1000)"
# The answers are PostgreSQL 18's.
CASES = [
    (f"SELECT count(*) FROM (SELECT nullif(random(0, 1)::{FLOAT}, 1.0) x {ROWS}) z WHERE x = 1", [["0"]]),
    (
        f"SELECT count(*) FROM (SELECT nullif((date '2027-01-01' + random(0, 1))::{DAY}, timestamp '2027-01-01') x {ROWS}) z WHERE x = '2027-01-01'",
        [["0"]],
    ),
    (f"SELECT count(*) FROM (SELECT {WRAP}(random(0, 1)) IN ('0', '1') x {ROWS}) z WHERE NOT x", [["0"]]),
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
