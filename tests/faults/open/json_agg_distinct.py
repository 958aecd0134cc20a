"""json_agg(DISTINCT x) and jsonb_agg(DISTINCT x) compare the text of their values, not the values.

Equal values that are spelt differently, such as 1.5 and 1.50, are both kept, while count(DISTINCT x) counts them
once. An SQL NULL and a JSON null, which differ, are merged. In the control equal values are spelt alike."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = [
    "CREATE TABLE t (id int PRIMARY KEY, price numeric, doc jsonb, wait interval)",
    """INSERT INTO t VALUES (1, 1.5, '{"a": 2}', '1 day')""",
    "INSERT INTO t SELECT 2, price, doc, wait FROM t"
    if CONTROL
    else """INSERT INTO t VALUES (2, 1.50, '{"a": 2.0}', '24 hours')""",
]
# The answers are PostgreSQL 18's.
CASES = [
    (f"SELECT count(DISTINCT {x}), jsonb_array_length(jsonb_agg(DISTINCT {x})) FROM t", [["1", "1"]])
    for x in ("price", "doc", "wait")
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
