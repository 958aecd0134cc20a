"""`PREPARE name (numeric(10,2))` rounds each argument of EXECUTE to that scale, and `varchar(2)` refuses longer
ones. PostgreSQL ignores a parameter's length, precision and scale. So the same statements save another value, and
find a row that PostgreSQL does not."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

TYPE = "numeric" if os.environ.get("CONTROL") else "numeric(10,2)"
CASES = [  # PostgreSQL 18's answers
    (f"PREPARE p({TYPE}) AS INSERT INTO rates VALUES (2, $1) RETURNING rate; EXECUTE p(0.0825)", [["0.0825"]]),
    (f"PREPARE p({TYPE}) AS SELECT id FROM rates WHERE rate = $1; EXECUTE p(1.005)", []),
]


async def main():
    bad = 0
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 1, "CREATE TABLE rates (id int PRIMARY KEY, rate numeric); INSERT INTO rates VALUES (1, 1.01)")
        for sql, expected in CASES:
            got = await ask(c, 1, sql)
            print(sql)
            bad |= verdict(expected, got, got == expected)
    return bad


sys.exit(asyncio.run(main()))
