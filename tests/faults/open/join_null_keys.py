"""An inner join fails with 53200 when many rows have a NULL key, although such rows match nothing.

Every key that is not NULL occurs once. The rows with NULL are all sent to one worker, and kept there as the rows of
one key, which no spill can split. The control adds IS NOT NULL, which the join's own condition implies."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 8000000


async def main():
    with cluster("--memory-mib 512 --query-memory-mib 64 --row-cache-mib 16") as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE orders (id int PRIMARY KEY, coupon bigint, amount int)")
        for first in range(0, ROWS, 500000):
            await conn.q(
                f"INSERT INTO orders SELECT i, CASE WHEN i % 2 = 0 THEN i END, 1 FROM generate_series({first}, {first + 499999}) i"
            )
        sql = "SELECT sum(a.amount + b.amount) FROM orders a JOIN orders b ON a.coupon = b.coupon"
        sql += " WHERE a.coupon IS NOT NULL AND b.coupon IS NOT NULL" * CONTROL
        expected = [[str(ROWS)]]
        print(sql)
        got = await ask(c, 1, sql, 90)
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
