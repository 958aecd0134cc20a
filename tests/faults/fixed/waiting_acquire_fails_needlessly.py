"""An acquire that waited for its row failed with 40001 if the last holder wrote it, though the statement showed nothing
of the row but its key. In the control the holder writes nothing."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
FORMS = [
    "SELECT count(lease_acquire('t', id)) FROM t",
    "SELECT count(lease_acquire('t', id)) FROM t WHERE n > 0",
    "SELECT count(lease_acquire('t', id)) FROM t WHERE id BETWEEN 1 AND 9",
    "SELECT id, lease_acquire('t', 1) FROM t WHERE id = 1",
    "PREPARE p (int, int) AS SELECT $2, lease_acquire('t', id) FROM t WHERE id = $1; EXECUTE p (1, 1)",
    "SELECT jobs.id, jobs.token, lease_acquire('t', t.id) FROM jobs JOIN t USING (id)",
    "SELECT id, lease_acquire('t', id) FROM t ORDER BY n LIMIT 1",
    "SELECT id, lease_acquire('t', id, ttl => n * interval '1 s') FROM t",
    "SELECT count(token) FROM (SELECT n, lease_acquire('t', id) AS token FROM t) l",
    "SELECT min(id), lease_acquire('t', min(id)) FROM t WHERE n > 0",
    "SELECT (SELECT count(*) FROM jobs), lease_acquire('t', id) FROM t WHERE n > 0",
    "SELECT id, lease_acquire('t', id) FROM jobs WHERE id IN (SELECT id FROM t WHERE n > 0)",
    "SELECT id, lease_acquire('t', id) FROM jobs WHERE EXISTS (SELECT FROM t WHERE t.id = jobs.id AND n > 0)",
    "WITH l AS MATERIALIZED (SELECT * FROM t WHERE n > 0) SELECT id, lease_acquire('t', id) FROM l",
    "SELECT n - 100 FROM (SELECT lease_acquire('t', id) FROM jobs WHERE id = 1 FOR UPDATE) l, t",
    "SELECT n - 100, lease_acquire('jobs', 1) FROM (SELECT lease_acquire('t', 1)) l, t",
    "UPDATE jobs SET token = lease_acquire('t', t.id) FROM t WHERE t.id = jobs.id AND t.n > 0 RETURNING t.id",
    "INSERT INTO jobs (id, token) SELECT id + 1, lease_acquire('t', id) FROM t WHERE n > 0 RETURNING id - 1",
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
            answer = asyncio.create_task(second.q(sql))
            await until_waiting(watcher, answer)
            await first.q("SELECT lease_release()" if CONTROL else "UPDATE t SET n = 101 RETURNING lease_release()")
            try:
                got.append((await answer)[0][0])
            except PgError as error:
                got.append(error.code)
            await second.q("SELECT lease_release()")
        return verdict(["1"] * len(FORMS), got, set(got) == {"1"})


sys.exit(asyncio.run(main()))
