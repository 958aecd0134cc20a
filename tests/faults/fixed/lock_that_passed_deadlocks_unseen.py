"""A LOCK TABLE that has been let past another keeps its place in a tablet's line, and then waits in a second tablet for a
transaction that wants a row of the first. That one must be let past it in turn, so that all three commit, as in PostgreSQL."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError


async def outcome(db, sql):
    try:
        await asyncio.wait_for(db.q(sql), 15)
        return "committed"
    except PgError as e:
        return e.code
    except TimeoutError:
        return "still waits after 15 s"


async def main():
    with cluster("--memory-mib 400 --threads 1 --split-kib 1024") as c:
        migration, locker, writer = [await connect(c, node) for node in (1, 2, 3)]
        await writer.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
        await writer.q("INSERT INTO t SELECT i, repeat(md5(i::text), 100) FROM generate_series(1, 100) i")
        while await writer.one("SELECT count(*) FROM leasegrid.tablets WHERE table_name = 't'") == "1":
            await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        await writer.q("BEGIN; UPDATE t SET body = 'w' WHERE id = 100")
        await locker.q("BEGIN; UPDATE t SET body = 'l' WHERE id = 99")
        steps = [
            (migration, "SELECT 1" if os.environ.get("CONTROL") else "ALTER TABLE t ADD COLUMN note text"),
            (locker, "LOCK TABLE t; COMMIT"),
            (writer, "UPDATE t SET body = 'w' WHERE id = 1; COMMIT"),
        ]
        tasks = []
        for db, sql in steps:
            tasks.append(asyncio.create_task(outcome(db, sql)))
            await asyncio.sleep(0.5)
        got = await asyncio.gather(*tasks)
        return verdict("ALTER TABLE, LOCK TABLE and the writer all commit", got, got == ["committed"] * 3)


sys.exit(asyncio.run(main()))
