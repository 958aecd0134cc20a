"""A read by index in a transaction takes about as long with 50,000 row leases held as with one, which is all that the
control holds."""

import asyncio
import os
import statistics
import sys
import time

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def read_ms(conn, held):
    await conn.q(f"BEGIN; UPDATE t SET n = 1 WHERE id <= {held}")
    times = []
    for key in range(1, 61):
        began = time.monotonic()
        await conn.q(f"SELECT n FROM t WHERE s = {key}")
        times.append(time.monotonic() - began)
    await conn.q("ROLLBACK")
    return round(1000 * statistics.median(times), 1)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, s int, n int); CREATE INDEX ON t (s)")
        await conn.q("INSERT INTO t SELECT g, g, 0 FROM generate_series(1, 100000) g")
        few, many = await read_ms(conn, 1), await read_ms(conn, 1 if CONTROL else 50000)
        return verdict("about the same time", f"{few} ms, then {many} ms", many < 4 * few)


sys.exit(asyncio.run(main()))
