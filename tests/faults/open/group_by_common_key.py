"""A plain GROUP BY with count and sum fails with 53200 when a fifth of the rows have one key and the others mostly
differ.

That group needs two numbers. But the partial aggregate stops hashing when it removes under a quarter of the rows,
and the final one holds its input rows and not its groups, so it must fit all 1.6 million of that key. In the
control half of the rows have that key, which keeps the partial aggregate on, and the query succeeds."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 8000000


async def main():
    with cluster("--memory-mib 512 --query-memory-mib 64 --row-cache-mib 16") as c:
        conn = await connect(c, 1)
        every = 2 if CONTROL else 5
        await conn.q("CREATE TABLE events (id int PRIMARY KEY, visitor bigint, amount int)")
        for first in range(0, ROWS, 500000):
            await conn.q(
                f"INSERT INTO events SELECT i, CASE WHEN i % {every} = 0 THEN 0 ELSE i END, 1 FROM generate_series({first}, {first + 499999}) i"
            )
        sql = "SELECT visitor, count(*), sum(amount) FROM events GROUP BY visitor ORDER BY 2 DESC LIMIT 1"
        expected = [["0", str(ROWS // every), str(ROWS // every)]]
        print(sql)
        got = await ask(c, 1, sql, 90)
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
