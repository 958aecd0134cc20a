"""A write of over 1,024 rows under an explicit lease does not wait for memory at its index's tablet either, so the
default 3 s lease outlasts it. The control has no index."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def write(c, n):
    conn = await connect(c, n % 6 + 1)
    await conn.q(f"CREATE TABLE other{n} (id int PRIMARY KEY, pad text); INSERT INTO other{n} VALUES (1)")
    while True:
        await conn.q(f"UPDATE other{n} SET pad = repeat('x', 400000) WHERE id = 1")
        await asyncio.sleep(0.02)


async def hold(conn, table, failures):
    end = time.monotonic() + 20
    while time.monotonic() < end:
        await conn.q(f"SELECT lease_acquire_range('{table}', 1, 2001)")
        began = time.monotonic()
        try:
            await conn.q(f"UPDATE {table} SET n = n + 1")
            await conn.q("SELECT lease_renew()")
        except PgError as error:
            failures.append(f"{error.code} after {time.monotonic() - began:.1f} s")
        await conn.q("SELECT lease_release()")
        await asyncio.sleep(0.2)


async def main():
    with cluster("--memory-mib 128 --row-cache-mib 16", 6) as c:
        conns, failures = [await connect(c, n) for n in range(1, 5)], []
        for n, conn in enumerate(conns):
            await conn.q(f"CREATE TABLE t{n} (id int PRIMARY KEY, n int)")
            await conn.q(f"INSERT INTO t{n} SELECT generate_series(1, 2000), 0")
            if not CONTROL:
                await conn.q(f"CREATE INDEX ON t{n} (n)")
        others = [asyncio.create_task(write(c, n)) for n in range(12)]
        await asyncio.gather(*(hold(conn, f"t{n}", failures) for n, conn in enumerate(conns)))
        for other in others:
            other.cancel()
        return verdict("no failure", failures, not failures)


sys.exit(asyncio.run(main()))
