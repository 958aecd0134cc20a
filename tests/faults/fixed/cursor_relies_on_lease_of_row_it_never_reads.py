"""A connection has a lease on row 900. In a transaction it reads row 7 through a unique index, by a cursor (or with a row limit, as
asyncpg's fetchrow does). The lease is revoked before or after that read. Neither the read nor the COMMIT includes row 900, so
both must succeed. The control reads with a plain SELECT."""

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
        await a.q("CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE); CREATE TABLE log (id int PRIMARY KEY)")
        await a.q("INSERT INTO t SELECT i, 'x' || i FROM generate_series(1, 1000) i")
        read = "SELECT id FROM t WHERE name = 'x7'"
        read = read if CONTROL else f"DECLARE c CURSOR FOR {read}; FETCH c"
        got = []
        for lost_first in (True, False):
            await a.q("SELECT lease_acquire('t', 900, ttl => '1 min')")
            if lost_first:
                await b.q("SELECT lease_revoke('t', 900)")
            await a.q(f"BEGIN; INSERT INTO log VALUES ({int(lost_first)})")
            rows = await attempt(a, read)
            await b.q("SELECT lease_revoke('t', 900)")
            got.append((rows, await attempt(a, "COMMIT") or a.tag))
            await a.q("SELECT lease_release()")
        expected = [([["7"]], "COMMIT")] * 2
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
