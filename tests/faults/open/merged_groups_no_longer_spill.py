"""Two subqueries group one table alike: one takes a median, the other a distinct count. Each spills, but together they
fail with 53200. In the control the second has a condition that every row passes, so the two stay apart."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

APART = "WHERE customer >= 0" if os.environ.get("CONTROL") else ""
MEDIANS = "SELECT region, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM sales GROUP BY region"
BUYERS = f"SELECT region, count(DISTINCT customer) FROM sales {APART} GROUP BY region"


async def main(c):
    await ask(
        c,
        1,
        """CREATE TABLE sales AS SELECT k % 2 AS region, k % 1000 AS customer, k AS amount
        FROM generate_series(1, 2000000) k""",
        60,
    )
    alone = [await ask(c, 2, f"{query} ORDER BY 1") for query in (MEDIANS, BUYERS)]
    assert alone == [[["0", "1000000"], ["1", "999999"]], [["0", "500"], ["1", "500"]]], alone
    got = await ask(c, 2, f"SELECT * FROM ({MEDIANS}) a JOIN ({BUYERS}) b USING (region) ORDER BY 1")
    expected = [["0", "1000000", "500"], ["1", "999999", "500"]]
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --query-memory-mib 48 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
