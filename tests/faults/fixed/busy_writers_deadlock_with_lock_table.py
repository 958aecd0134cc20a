"""Writers update two rows of a table of several tablets, always the higher key first, so they cannot deadlock with each
other. One client takes LOCK TABLE again and again, and holds nothing else. In PostgreSQL nobody fails. The control
takes no table lock."""

import asyncio
import collections
import os
import random
import sys
import time

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


def write():
    keys = sorted(random.sample(range(1, 2001), 2), reverse=True)
    return [f"UPDATE t SET v = v + 1 WHERE k = {k}" for k in keys]


def lock():
    return ["SELECT 1" if CONTROL else "LOCK TABLE t"]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1 --split-kib 64", 6) as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v int, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT i, 0, repeat(md5(i::text), 10) FROM generate_series(1, 2000) i")
        async with asyncio.timeout(60):
            while len(await ask(c, 1, "SELECT id FROM leasegrid.tablets WHERE table_name = 't'")) < 4:
                await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        ends, end = collections.Counter(), time.monotonic() + 20

        async def client(node, work):
            db = await connect(c, node)
            while time.monotonic() < end:
                try:
                    for sql in ["BEGIN", *work(), "COMMIT"]:
                        await db.q(sql)
                    ends[f"{work.__name__} committed"] += 1
                except PgError as error:
                    ends[f"{work.__name__} {error.code}"] += 1
                    await db.q("ROLLBACK")

        await asyncio.gather(*(client(n % 6 + 1, work) for n, work in enumerate([lock] + [write] * 16)))
        return verdict("no 40P01", dict(ends), not any("40P01" in how for how in ends))


sys.exit(asyncio.run(main()))
