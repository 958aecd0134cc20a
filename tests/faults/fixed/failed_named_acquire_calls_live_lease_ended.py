"""A connection loses a lease, and acquires again with a request_id in a statement that fails. The client finds that lease by its name
on another connection, and names its token on the first. It is live, so renewal and release must say true, and the row must then be
free. In the control the first connection has lost no lease."""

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
        await a.q("SELECT 1" if CONTROL else "SELECT lease_acquire('t', 1, ttl => '500 ms')")
        await asyncio.sleep(1)
        terms = "ttl => '1 min', request_id => 'job'"
        assert await attempt(a, f"SELECT 1 / (0 * lease_acquire('t', 1, {terms}))") == "22012"
        token = await b.one(f"SELECT lease_acquire('t', 1, {terms}, attach => false)")
        got = [await attempt(a, f"SELECT lease_{call}('t', 1, {token})") for call in ("renew", "release")]
        got.append(await b.q("SELECT lease_try_acquire('t', 1) IS NOT NULL"))
        return verdict(f"(renew, release, free) = {[[['t']]] * 3}", got, got == [[["t"]]] * 3)


sys.exit(asyncio.run(main()))
