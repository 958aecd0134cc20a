"""A statement that shows, beside a token, which rows the leased table has gets its answer if the holder that it waited
for only updated the row. It fails with 40001 if that changed which rows it would count. In the control the holder
writes nothing."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
FORMS = [
    "SELECT count(*), lease_acquire('t', 1) FROM t",
    "SELECT (SELECT max(id) FROM t), lease_acquire('t', 1)",
    "SELECT t.id, lease_acquire('t', jobs.id) FROM jobs LEFT JOIN t USING (id)",
    "SELECT row_number() OVER (ORDER BY id), lease_acquire('t', id) FROM t",
]
UPDATE = "UPDATE t SET n = 101"
# The first of these have a holder with a row lease, and the rest one with a range.
CASES = 2 * [(sql, UPDATE, "1") for sql in FORMS] + [
    *((sql, "DELETE FROM t", "40001") for sql in FORMS),
    ("SELECT count(*), lease_acquire('t', 1) FROM t WHERE n = 100", UPDATE, "40001"),
    ("SELECT count(*) FILTER (WHERE n = 100), lease_acquire('t', 1) FROM t", UPDATE, "40001"),
    ("SELECT (SELECT count(*) FROM t), lease_acquire_range('t', 1, 9)", "INSERT INTO t VALUES (2)", "40001"),
    ("SELECT (SELECT max(id) FROM t), lease_acquire_range('t', 1, 9)", "UPDATE t SET id = 2", "40001"),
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
        for nth, (sql, write, _) in enumerate(CASES):
            await first.q("DELETE FROM t; INSERT INTO t VALUES (1, 100)")
            lease = "lease_acquire('t', 1" if nth < len(FORMS) else "lease_acquire_range('t', 1, 9"
            await first.q(f"SELECT {lease}, ttl => '1 min')")
            answer = asyncio.create_task(second.q(sql))
            await until_waiting(watcher, answer)
            await first.q("SELECT lease_release()" if CONTROL else f"{write} RETURNING lease_release()")
            try:
                got.append((await answer)[0][0])
            except PgError as error:
                got.append(error.code)
            await second.q("SELECT lease_release()")
        expected = ["1" if CONTROL else answer for _, _, answer in CASES]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
