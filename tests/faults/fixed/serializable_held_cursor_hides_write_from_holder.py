"""A cursor WITH HOLD is declared in a SERIALIZABLE transaction, which commits. Another client updates a row; then the first acquires its
lease and fetches it. It must get the new value or 40001. The control declares it at READ COMMITTED."""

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
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await a.q(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if CONTROL else 'SERIALIZABLE'}")
        await a.q("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM t; COMMIT")
        await b.q("UPDATE t SET n = 1")
        await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        fetched = await attempt(a, "FETCH c")
        return verdict("[['1']] or 40001", fetched, fetched in ([["1"]], "40001"))


sys.exit(asyncio.run(main()))
