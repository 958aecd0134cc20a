"""A connection holds an attached lease, and nobody else ever uses it. A statement that calls lease_use on it and writes breaks a CHECK.
The lease is still live and attached, so the connection's next write must work. The control calls lease_use in a statement of its own."""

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
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO t VALUES (1, 0)")
        token = await a.one("SELECT lease_acquire('t', 1, ttl => '1 min')")
        use = f"SELECT lease_use('t', 1, {token})"
        write = f"{use}; UPDATE t SET n = -1" if CONTROL else f"WITH l AS ({use}) UPDATE t SET n = -1 FROM l"
        await a.q("BEGIN")
        assert await attempt(a, f"{write} WHERE id = 1") == "23514"
        await a.q("ROLLBACK")
        got = [await attempt(a, sql) for sql in ("SELECT lease_renew()", "UPDATE t SET n = 2 WHERE id = 1 RETURNING n")]
        return verdict([[["1"]], [["2"]]], got, got == [[["1"]], [["2"]]])


sys.exit(asyncio.run(main()))
