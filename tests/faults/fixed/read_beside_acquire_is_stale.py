"""A statement that acquires a row and reads it in the same select list is given the token, and the row as it was before
the last holder's write, with no error. A client that adds to that value under its lease overwrites an acknowledged
update. In the control the acquire is in FROM."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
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
        first, second, watcher, got = await connect(c, 1), await connect(c, 2), await connect(c, 3), []
        await first.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        forms = [
            "SELECT lease_acquire('t', 1), (SELECT n FROM t WHERE id = 1)",
            "SELECT lease_acquire('t', id), n FROM t WHERE id = 1",
        ]
        control = "SELECT token, n FROM (SELECT lease_acquire('t', 1) AS token) l, t WHERE id = 1"
        for sql in [control] * 2 if CONTROL else forms:
            await first.q("UPDATE t SET n = 0")
            await first.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
            answer = asyncio.create_task(second.q(sql))
            await until_waiting(watcher, answer)
            await first.q("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING lease_release()")
            try:
                n = int((await answer)[0][1])
            except PgError as error:
                assert error.code == "40001", error
                await second.q("SELECT lease_acquire('t', 1)")
                n = int(await second.one("SELECT n FROM t WHERE id = 1"))
            await second.q(f"UPDATE t SET n = {n + 1} WHERE id = 1 RETURNING lease_release()")
            got.append(await first.one("SELECT n FROM t"))
        return verdict("two holders add 1 each: ['2', '2']", got, got == ["2", "2"])


sys.exit(asyncio.run(main()))
