"""In a transaction a client walks a cursor of keys. For each it acquires the lease, reads the row and releases the lease before it
fetches on, as the manual says to. Someone updates a row that was fetched. The walk must go on. The control has no such update."""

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
        await a.q("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id; FETCH c")
        await b.q("SELECT 1" if CONTROL else "UPDATE t SET n = 5 WHERE id = 1")
        await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        await a.q("SELECT n FROM t WHERE id = 1")
        got = await a.one("SELECT lease_release()"), await attempt(a, "FETCH c")
        return verdict(("1", [["2"]]), got, got == ("1", [["2"]]))


sys.exit(asyncio.run(main()))
