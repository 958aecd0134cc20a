"""ADD COLUMN on a table of many tablets waits for a table lock, but not for a load that begins during that wait.
The load then fails. CONTROL=1 puts the change inside a block, where it leases the table."""

import asyncio
import os
import sys
import time

import psycopg
from lib import ask, cluster, connect, verdict

ALTER = "ALTER TABLE t ADD COLUMN x int DEFAULT 7"


def slow_load(url):
    try:
        with psycopg.connect(url, autocommit=True) as db, db.cursor().copy("COPY t (id, n) FROM STDIN") as copy:
            for key in range(100_000, 230_000):
                copy.write_row((key, 1))
            time.sleep(15)
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"
    return "loaded"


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
        await asyncio.sleep(1)
        lock = asyncio.create_task(reader.q("BEGIN; LOCK TABLE t IN ACCESS SHARE MODE"))
        await asyncio.sleep(0.5)
        await writer.q("COMMIT")
        await lock
        await asyncio.sleep(1.5)
        load = asyncio.create_task(asyncio.to_thread(slow_load, c.url(6)))
        await asyncio.sleep(2)
        await reader.q("COMMIT")
        got = (await load, await alter)
        return verdict(expected := ("loaded", []), got, got == expected)


sys.exit(asyncio.run(main()))
