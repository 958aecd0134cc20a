"""Some statements showed, beside a new token, the leased row as it was before its last holder's write: one that
locks another table, one that passes the column to the acquire as a term or bound, and writes. In the control the write
comes before the statement."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
FORMS = [
    "SELECT t.n, lease_acquire('t', t.id) FROM jobs JOIN t USING (id) LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED",
    "SELECT (SELECT n FROM t WHERE t.id = jobs.id), lease_acquire('t', id) FROM jobs WHERE id = 1 FOR UPDATE",
    "UPDATE jobs SET n = 0 FROM t WHERE t.id = jobs.id RETURNING t.n, lease_acquire('t', t.id)",
    "UPDATE jobs SET token = lease_acquire('t', id), n = (SELECT n FROM t WHERE id = 1) RETURNING n",
    "INSERT INTO jobs (id, token, n) VALUES (2, lease_acquire('t', 1), (SELECT n FROM t WHERE id = 1)) RETURNING n",
    "SELECT n, lease_acquire('t', id, ttl => n * interval '1 s') FROM t WHERE id = 1",
    "SELECT n, lease_acquire_range('t', id, n) FROM t WHERE id = 1",
    "SELECT (SELECT n FROM t), token FROM (SELECT lease_acquire('t', 1) AS token) l",
    "SELECT 100 + count(*), lease_acquire('t', 1) FROM t WHERE n > 100",
    "SELECT 100 + EXISTS (SELECT FROM t WHERE n > 100)::int, lease_acquire('t', 1)",
    "SELECT 100 + (1 IN (SELECT id FROM t WHERE n > 100))::int, lease_acquire('t', 1)",
    "SELECT 100 + coalesce(t.id, 0), lease_acquire('t', 1) FROM (SELECT 1) o LEFT JOIN t ON n > 100",
    "SELECT 100 + count(*) FROM (SELECT n, lease_acquire('t', id) AS k FROM t) l WHERE n > 100 OR k < 0",
    "WITH l AS MATERIALIZED (SELECT * FROM t) SELECT n, lease_acquire('t', id) FROM l",
    "SELECT n, lease_acquire('t', id) FROM (SELECT id, n FROM t UNION SELECT id, n FROM t) u",
    "SELECT 100 + coalesce((SELECT id FROM t WHERE n > 100), 0), lease_acquire('t', 1)",
    "INSERT INTO jobs SELECT 3, n, lease_acquire('t', id) FROM t RETURNING n",
    "INSERT INTO jobs SELECT 1, n FROM t ON CONFLICT (id) DO UPDATE SET n = excluded.n, token = lease_acquire('t', 1)"
    " RETURNING n",
]


async def until_waiting(conn, task):
    while not task.done() and not await conn.q(
        "SELECT 1 FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
    ):
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.3)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        first, second, watcher, got = await connect(c, 1), await connect(c, 2), await connect(c, 3), []
        await first.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 100)")
        await first.q("CREATE TABLE jobs (id int PRIMARY KEY, n int, token bigint); INSERT INTO jobs VALUES (1)")
        for sql in FORMS:
            await first.q("UPDATE t SET n = 100")
            await first.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
            write = "UPDATE t SET n = 101 WHERE id = 1 RETURNING lease_release()"
            if CONTROL:
                await first.q(write)
            answer = asyncio.create_task(second.q(sql))
            await until_waiting(watcher, answer)
            if not CONTROL:
                await first.q(write)
            try:
                got.append((await answer)[0][0])
            except PgError as error:
                got.append(error.code)
            await second.q("SELECT lease_release()")
        got += [n for (n,) in await first.q("SELECT n FROM jobs WHERE token IS NOT NULL")]
        return verdict("101 or 40001 each time", got, set(got) <= {"101", "40001"})


sys.exit(asyncio.run(main()))
