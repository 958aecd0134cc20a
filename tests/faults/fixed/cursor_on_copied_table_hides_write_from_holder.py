"""A cursor is open while a row is written and its table is copied or emptied. Its client then acquires that row's lease and fetches.
It must see the write, or get 40001. In the control the table keeps its storage."""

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
        got = []
        for change in ["ALTER TABLE t ALTER n TYPE numeric", "TRUNCATE t; INSERT INTO t VALUES (1, 0)"]:
            await a.q("UPDATE t SET n = 0")
            await a.q("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM t ORDER BY id")
            await b.q("SELECT 1" if CONTROL else change)
            await b.q("UPDATE t SET n = 100 WHERE id = 1")
            await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
            got.append(await attempt(a, "FETCH c"))
            await a.q("CLOSE ALL; SELECT lease_release()")
        return verdict("100 or 40001", got, all(one in ([["100"]], "40001") for one in got))


sys.exit(asyncio.run(main()))
