"""A statement that shows, beside a token, which rows the leased table has fails with 40001 if the holder that it waited
for only updated the row. The check cannot tell that from an insert or delete, which would make the answer stale. In the
control the holder writes nothing."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
FORMS = [
    "SELECT count(*), lease_acquire('t', 1) FROM t",
    "SELECT (SELECT max(id) FROM t), lease_acquire('t', 1)",
    "SELECT t.id, lease_acquire('t', jobs.id) FROM jobs LEFT JOIN t USING (id)",
    "SELECT row_number() OVER (ORDER BY id), lease_acquire('t', id) FROM t",
]


async def until_waiting(conn, task):
    while not task.done() and not await conn.q("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"):
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.3)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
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
