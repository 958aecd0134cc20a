"""A FETCH must not fail for a lease in a table of which its cursor reads no key, nor for the holder's own writes: by COPY, or in the
statement that acquires. The control takes no lease."""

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
        a = await connect(c, 1)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        await a.q("CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)")
        got = {}

        def acquire(key):
            return "SELECT 1" if CONTROL else f"SELECT lease_acquire('t', {key}, ttl => '1 min')"

        async def fetch(case):
            got[case] = await attempt(a, "FETCH c")
            await a.q("ROLLBACK")
            await a.q("CLOSE ALL; SELECT lease_release()")

        await a.q("BEGIN; DECLARE c CURSOR FOR SELECT id FROM u UNION ALL SELECT id FROM t WHERE id = NULL")
        await a.q(acquire(1))
        await fetch("no write at all")

        held = "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id"
        await a.q(held)
        await a.q(acquire(9))
        await a.q("COPY t FROM STDIN", b"9\t0\n")
        await fetch("COPY")

        await a.q(held)
        await a.q(f"WITH l AS ({acquire(1)}) UPDATE t SET n = 4 FROM l WHERE id = 1")
        await fetch("one statement")
        return verdict("a row each time", got, all(rows == [["1"]] for rows in got.values()))


sys.exit(asyncio.run(main()))
