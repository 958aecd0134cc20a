"""An upsert on a UNIQUE column leases the index entry before the row. Everything else goes from the table to its
indexes. So one-row statements outside any transaction deadlock with each other, and REINDEX CONCURRENTLY, which is
meant to build beside writers, fails with 40P01 or makes them fail. PostgreSQL has no deadlock in either case."""

import asyncio
import collections
import os
import sys
import time

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, v int)")
        upsert = "INSERT INTO t VALUES ({0}, {0}, 1) ON CONFLICT (%s) DO UPDATE SET v = t.v + 1" % (
            "id" if CONTROL else "code"
        )
        bad = 0

        async def repeat(node, sql, counts, rest):
            conn, end = await connect(c, node), time.monotonic() + 8
            while time.monotonic() < end:
                try:
                    await conn.q(sql)
                    counts[sql.split()[0], "ok"] += 1
                except PgError as e:
                    counts[sql.split()[0], e.code] += 1
                await asyncio.sleep(rest)

        for other, rest in ("DELETE FROM t WHERE id = 1", 0), ("REINDEX TABLE CONCURRENTLY t", 0.1):
            counts = collections.Counter()
            await asyncio.gather(
                repeat(1, other, counts, rest), *(repeat(1 + n, upsert.format(n), counts, 0) for n in (1, 2, 3))
            )
            bad += verdict(
                f"no deadlock of one-row upserts with {other}", dict(counts), all(code != "40P01" for _, code in counts)
            )
        return int(bad > 0)


sys.exit(asyncio.run(main()))
