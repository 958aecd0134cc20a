"""A write of over 1,024 rows waits up to 7 s for room in the memtables, which other clients' small writes fill. The
default 3 s lease that it is under ends meanwhile, so it fails with 55L01, with no fault and no rival. The control has
more memory."""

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


async def main():
    with cluster(f"--memory-mib {2048 if CONTROL else 128} --row-cache-mib 16", 6) as c:
        conn, failures, saved = await connect(c, 1), [], 0
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 2000), 0")
        others, end = [asyncio.create_task(write(c, n)) for n in range(12)], time.monotonic() + 20
        while time.monotonic() < end:
            await conn.q("SELECT lease_acquire_range('t', 1, 2001)")
            began = time.monotonic()
            try:
                await conn.q("UPDATE t SET n = n + 1")
                saved += 1
            except PgError as error:
                failures.append(f"{error.code} after {time.monotonic() - began:.1f} s")
            await conn.q("SELECT lease_release()")
            await asyncio.sleep(0.2)
        for other in others:
            other.cancel()
        return verdict("no failure", f"{saved} saved, failures: {failures}", not failures)


sys.exit(asyncio.run(main()))
