"""Two window functions with different partitions fail with 53200 once their input outgrows the memory for queries.

The error says that a window's partition does not fit, but no partition has over 20 rows of 200 bytes. The sorts
beneath the windows take all of the query's memory before they spill, and leave none for the one batch that a window
must hold. The control asks for each window in a query of its own, over the same rows and with the same memory."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 1000000
RANK, TOTAL = "row_number() OVER (PARTITION BY g ORDER BY id)", "sum(v) OVER (PARTITION BY h)"


async def main():
    with cluster("--memory-mib 1024 --query-memory-mib 64 --row-cache-mib 16") as c:
        conn, bad = await connect(c, 1), 0
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, g int, h int, v int, note text)")
        for first in range(0, ROWS, 250000):
            await conn.q(
                f"INSERT INTO t SELECT i, i % 50000, i / 20, 1, repeat(md5(i::text), 6) FROM generate_series({first}, {first + 249999}) i"
            )
        for workers in 0, 2:
            for a, b in [(RANK, "20"), ("20", TOTAL)] if CONTROL else [(RANK, TOTAL)]:
                sql = f"SET leasegrid.workers = {workers}; SELECT count(note), max(a), max(b) FROM (SELECT note, {a} a, {b} b FROM t) z"
                print(sql)
                got, expected = await ask(c, 1, sql, 60), [[str(ROWS), "20", "20"]]
                bad |= verdict(expected, got, got == expected)
        return bad


sys.exit(asyncio.run(main()))
