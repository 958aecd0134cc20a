"""ADD COLUMN on a table of many tablets must not pass an ACCESS SHARE lock that was granted while it waited, as pg_dump
takes, or its holder fails. CONTROL=1 puts the change inside a block, where it leases the table.
It needs an idle machine, to keep its steps in order."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

ALTER = "ALTER TABLE t ADD COLUMN x int DEFAULT 7"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --split-kib 1 --segment-kib 16 --load-tasks 8") as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
        fill = "INSERT INTO t SELECT g, 0, md5(g::text) || md5((-g)::text) FROM generate_series(1, 30000) g"
        assert await ask(c, 1, fill) == []
        while await ask(c, 1, "SELECT count(*) >= 80 FROM leasegrid.tablets WHERE table_name = 't'") != [["t"]]:
            await asyncio.sleep(0.1)
        writer, reader = await connect(c, 1), await connect(c, 3)
        await writer.q("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
        alter = asyncio.create_task(ask(c, 2, f"BEGIN; {ALTER}; COMMIT" if os.environ.get("CONTROL") else ALTER, 60))
        await asyncio.sleep(1.5)
        lock = asyncio.create_task(reader.q("BEGIN; LOCK TABLE t IN ACCESS SHARE MODE"))
        await asyncio.sleep(0.5)
        await writer.q("COMMIT")
        await lock
        await asyncio.sleep(13)
        try:
            got = await reader.q("SELECT count(*) FROM t")
        except PgError as error:
            got = str(error)
        await reader.q("COMMIT")
        assert await alter == []
        return verdict([["30000"]], got, got == [["30000"]])


sys.exit(asyncio.run(main()))
