"""UNION ALL of 100 plain scans must fit in memory under a limit.
The control aggregates the union, so that its order does not show."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

SCANS = " UNION ALL ".join(f"SELECT * FROM sales WHERE id % 100 = {n}" for n in range(100))
QUERY = f"SELECT max(s) FROM ({SCANS}) u" if os.environ.get("CONTROL") == "1" else f"{SCANS} LIMIT 1 OFFSET 500000"


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE sales (id int PRIMARY KEY, b int, n int, s text)")
        await conn.q("""INSERT INTO sales SELECT i, i * 31 % 300000, i % 17, repeat(md5(i::text), 3)
            FROM generate_series(1, 600000) i""")
        await asyncio.sleep(15)  # for the load's memory to be freed
        got = await ask(c, 1, QUERY)
        return verdict("a row", got, isinstance(got, list))


sys.exit(asyncio.run(main()))
