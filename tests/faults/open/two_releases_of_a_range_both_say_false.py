"""Two connections release one live range at once, by keys in different tablets. One must get true. The control takes turns."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --split-kib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE r (k int PRIMARY KEY, s text)")
        await a.q("INSERT INTO r SELECT i, repeat(md5(i::text), 4) FROM generate_series(1, 3000) i")
        await asyncio.sleep(7)  # for it to split
        neither = 0
        for _ in range(20):
            token = await a.one("SELECT lease_acquire_range('r', 1, 3001, ttl => '60s', attach => false)")
            calls = [conn.one(f"SELECT lease_release('r', {k}, {token})") for conn, k in ((a, 1), (b, 3000))]
            got = [await call for call in calls] if os.environ.get("CONTROL") == "1" else await asyncio.gather(*calls)
            neither += "t" not in got
        return verdict("0 rounds without a true", neither, neither == 0)


sys.exit(asyncio.run(main()))
