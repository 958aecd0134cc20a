"""A holder's named lease is taken over, and the new user writes the row. The former user acquires by that name again, in a
statement that fails. Its stale write must still be refused. In the control the failed statement acquires nothing."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        await a.q("CREATE TABLE claims (id int PRIMARY KEY, token bigint); INSERT INTO claims VALUES (1)")
        acquire = "lease_acquire('t', 1, ttl => '1 min', request_id => 'job')"
        token = await a.one(f"SELECT {acquire}")
        stale = f"UPDATE t SET n = {await a.one('SELECT n FROM t WHERE id = 1')} + 1 WHERE id = 1"
        await b.q(f"BEGIN; SELECT lease_use('t', 1, {token}); UPDATE t SET n = n + 100 WHERE id = 1; COMMIT")
        failed = await attempt(a, f"INSERT INTO claims VALUES (1, {0 if CONTROL else acquire})")
        got = failed, await attempt(a, stale), await b.one("SELECT n FROM t WHERE id = 1")
        expected = "23505", "55L01", "100"
        return verdict(f"(acquire, write, n) = {expected}", got, got == expected)


sys.exit(asyncio.run(main()))
