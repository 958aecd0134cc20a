"""A GROUP BY expression that contains the constant 'NaN' is not recognised as itself.

GROUP BY nullif(x, 'NaN') is refused with 42803. In ROLLUP or GROUPING SETS the key is left out of every set, with
no error, so the groups are wrong. The control uses 'Infinity', in the data and in the statements."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
X = "Infinity" if CONTROL else "NaN"
SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, x double precision)",
    f"INSERT INTO t VALUES (1, 1), (2, '{X}'), (3, 2), (4, '{X}'), (5, 1)",
]
# The answers are PostgreSQL 18's.
CASES = [
    (f"SELECT nullif(x, '{X}'), count(*) FROM t GROUP BY 1 ORDER BY 1", [["1", "2"], ["2", "1"], [None, "2"]]),
    (f"SELECT count(*) FROM t GROUP BY ROLLUP (x = '{X}') ORDER BY 1", [["2"], ["3"], ["5"]]),
    (
        f"SELECT x = '{X}', count(*) FROM t GROUP BY GROUPING SETS ((x = '{X}'), (x)) ORDER BY 1, 2",
        [["f", "3"], ["t", "2"], [None, "1"], [None, "2"], [None, "2"]],
    ),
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
