"""ADD COLUMN on a table of many tablets waits for an open transaction whose write found no row, and other such writes
queue behind it. With CONTROL=1 that transaction's write finds a row."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

ALTER = "ALTER TABLE t ADD COLUMN x int DEFAULT 7"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --split-kib 1 --segment-kib 16 --load-tasks 8") as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
        fill = "INSERT INTO t SELECT g, 0, md5(g::text) || md5((-g)::text) FROM generate_series(1, 30000) g"
        assert await ask(c, 1, fill) == []
        while await ask(c, 1, "SELECT count(*) >= 80 FROM leasegrid.tablets WHERE table_name = 't'") != [["t"]]:
            await asyncio.sleep(0.1)
        first, second = await connect(c, 1), await connect(c, 3)
        await first.q("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
        alter = asyncio.create_task(ask(c, 2, ALTER, 60))
        await asyncio.sleep(1)
        found = "id = 2" if os.environ.get("CONTROL") else "n = -1"
        await second.q(f"BEGIN; DELETE FROM t WHERE {found}")
        await first.q("COMMIT")
        await asyncio.sleep(1)
        got = await ask(c, 4, "SET lock_timeout = '3s'; DELETE FROM t WHERE n = -2")
        await second.q("COMMIT")
        assert await alter == []
        return verdict([], got, got == [])


sys.exit(asyncio.run(main()))
