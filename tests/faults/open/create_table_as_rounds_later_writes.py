"""`CREATE TABLE AS` gives a computed numeric column a precision and scale that nobody declared: `price * qty`
becomes numeric(20,2), `0.0` numeric(1,1) and the like. Later writes to it are acknowledged and silently rounded, or
refused as an overflow. In PostgreSQL such a column is plain `numeric` and keeps every digit."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

cast = "::numeric" if os.environ.get("CONTROL") else ""
CASES = [  # PostgreSQL 18's answers
    ("UPDATE report SET total = total * 1.0825 RETURNING total", "32.507475"),
    ("UPDATE report SET rate = 0.0825 RETURNING rate", "0.0825"),
    ("UPDATE report SET units = 2.5 RETURNING units", "2.5"),
    ("UPDATE report SET tax = 12.34 RETURNING tax", "12.34"),
]


async def main():
    bad = 0
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        db = await connect(c, 1)
        await db.q(
            "CREATE TABLE lines (id int PRIMARY KEY, price numeric(10,2), qty int, grams bigint); INSERT INTO lines VALUES (1, 10.01, 3, 7)"
        )
        await db.q(
            f"CREATE TABLE report AS SELECT sum(price * qty){cast} AS total, 0.0{cast} AS rate, sum(grams){cast} AS units, 0.00{cast} AS tax FROM lines"
        )
        print(
            "columns:",
            await db.q(
                "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'report'::regclass AND attnum > 0 ORDER BY attnum"
            ),
        )
        for sql, expected in CASES:
            got = await ask(c, 1, sql)
            print(sql)
            bad |= verdict([[expected]], got, got == [[expected]])
    return bad


sys.exit(asyncio.run(main()))
