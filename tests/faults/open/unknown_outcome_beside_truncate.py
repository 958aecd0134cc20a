"""On a healthy cluster with no fault, a one-row INSERT that races with TRUNCATE sometimes fails with 40003, 'the
write may or may not have been saved: the table was dropped'. It should be planned again, as it is in nearly all
such races."""

import asyncio
import collections
import os
import sys
import time

from lib import ask, cluster, connect, takeovers, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--threads 1 --memory-mib 256 --row-cache-mib 16", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id bigserial PRIMARY KEY, k int); CREATE TABLE other (id int)")
        counts, end = collections.Counter(), time.monotonic() + (20 if CONTROL else 100)

        async def repeat(node, sql, rest):
            conn = await connect(c, node)
            while time.monotonic() < end and not counts["INSERT", "40003"]:
                try:
                    await conn.q(sql)
                    counts[sql.split()[0], "ok"] += 1
                except PgError as e:
                    counts[sql.split()[0], e.code] += 1
                await asyncio.sleep(rest)

        await asyncio.gather(
            repeat(1, "TRUNCATE other" if CONTROL else "TRUNCATE t", 0.01),
            *(repeat(1 + n % 6, "INSERT INTO t (k) VALUES (1)", 0) for n in range(48)),
        )
        print("nodes taken for dead:", takeovers(c))
        return verdict("no 40003", dict(counts), not counts["INSERT", "40003"])


sys.exit(asyncio.run(main()))
