"""A connection that holds a shared lease, and calls lease_use for another shared lease on some of the same keys,
takes its own for ended. Its reads and renewals fail with 55L01, and lease_release() answers 0 and releases nothing.
The lease is in fact live, and keeps writers out for the rest of its term."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def code(conn, sql):
    try:
        return await conn.one(sql)
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0), (20, 0)")
        await a.q("SELECT lease_acquire_range('t', 1, 10, mode => 'shared', ttl => '1 hour')")
        key = 20 if CONTROL else 2
        token = await b.one(f"SELECT lease_acquire('t', {key}, mode => 'shared', ttl => '1 hour', attach => false)")
        await a.q(f"BEGIN; SELECT lease_use('t', {key}, {token}); COMMIT")
        await b.q(f"SELECT lease_release('t', {key}, {token})")
        got = {
            "read": await code(a, "SELECT v FROM t WHERE id = 1"),
            "renew": await code(a, "SELECT lease_renew()"),
            "release": await code(a, "SELECT lease_release()"),
            "leases left": await code(b, "SELECT count(*) FROM leasegrid.leases"),
        }
        expected = {"read": "0", "renew": "1", "release": "1", "leases left": "0"}
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
