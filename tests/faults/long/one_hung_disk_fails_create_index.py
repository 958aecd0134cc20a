"""One disk of eight hangs, while its node runs on. Seven nodes can take shards, so CREATE INDEX on 300,000 rows must succeed.
In the control the disk works."""

import asyncio
import os
import sys

from hung_disk import prepare_to_hang
from lib import ask, cluster, verdict


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 1024") as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text)") == []
        assert await ask(c, 1, "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 300000) g") == []
        hung = prepare_to_hang(c, 7)
        if os.environ.get("CONTROL") != "1":
            hung.touch()
        await asyncio.sleep(7)
        got = await ask(c, 3, "CREATE INDEX ON t (v)", 60)
        return verdict([], got, got == [])


sys.exit(asyncio.run(main()))
