"""A holder writes its row, lends its lease to a client that writes it too, and takes it back. FETCH must fail, since its
cursor lacks that write."""

import asyncio
import sys

from lib import cluster, connect, verdict, watched
from pg import PgError


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def run(c):
    a = await connect(c, 1)
    b = await connect(c, 2)
    await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    token = await a.one("SELECT lease_acquire('t', 2, ttl => '1 min')")
    await a.q("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id")
    await a.q("UPDATE t SET n = 1 WHERE id = 2")
    await b.q(f"BEGIN; SELECT lease_use('t', 2, {token}); UPDATE t SET n = 2 WHERE id = 2; COMMIT")
    await a.q(f"BEGIN; SELECT lease_use('t', 2, {token})")
    got = await attempt(a, "FETCH c")
    return verdict("40001", got, got == "40001")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
