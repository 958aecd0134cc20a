"""A FOR UPDATE or FOR SHARE that finds no row still passes LOCK TABLE, and misses the holder's row, if its statement
writes another table, aggregates the rows, or is a cursor. The guarded INSERT here saves a row that PostgreSQL does not.
In the control the row is there before the lock."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def until_waiting(conn, task):
    """Until `task` waits for a lease, or has ended."""
    while not task.done() and not await conn.q(
        "SELECT 1 FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
    ):
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.3)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, client, watcher, got = await connect(c, 1), await connect(c, 2), await connect(c, 3), []
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE u (id int PRIMARY KEY)")
        for sql in (
            "INSERT INTO u SELECT 1 WHERE NOT EXISTS (SELECT FROM t WHERE n = 7 FOR SHARE) RETURNING id",
            "SELECT count(*) FROM (SELECT id FROM t WHERE n = 7 FOR UPDATE) s",
            "BEGIN; DECLARE c CURSOR FOR SELECT id FROM t WHERE n = 7 FOR UPDATE; FETCH ALL c; COMMIT",
        ):
            await holder.q("DELETE FROM t" + ("; INSERT INTO t VALUES (1, 7)" if CONTROL else ""))
            await holder.q("BEGIN; LOCK TABLE t; INSERT INTO t VALUES (1, 7) ON CONFLICT DO NOTHING")
            answer = asyncio.create_task(client.q(sql))
            await until_waiting(watcher, answer)
            waited = not answer.done()
            await holder.q("COMMIT")
            got.append(("waited" if waited else "passed", await answer))
        expected = [("waited", []), ("waited", [["1"]]), ("waited", [["1"]])]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
