"""`lock_timeout` limits the whole wait of a LOCK TABLE, however many tablets it waits at. Here the first tablet comes
free in time, and the last one does not."""

import asyncio
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1 --split-kib 64", 6) as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 10) FROM generate_series(1, 2000) i")
        async with asyncio.timeout(60):
            while len(await ask(c, 1, "SELECT id FROM leasegrid.tablets WHERE table_name = 't'")) < 4:
                await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        first, last, locker = [await connect(c, node) for node in (1, 2, 3)]
        await first.q("BEGIN; SELECT FROM t WHERE k = 1 FOR UPDATE")
        await last.q("BEGIN; SELECT FROM t WHERE k = 2000 FOR UPDATE")
        lock = asyncio.create_task(locker.q("SET lock_timeout = '8s'; BEGIN; LOCK TABLE t"))
        for holder in first, last:
            await asyncio.wait([lock], timeout=7)
            await holder.q("COMMIT")
        try:
            got = await lock
        except PgError as error:
            got = error.code
        return verdict("55P03", got, got == "55P03")


sys.exit(asyncio.run(main()))
