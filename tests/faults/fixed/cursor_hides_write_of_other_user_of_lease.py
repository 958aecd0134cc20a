"""A holder lends its lease, takes it back, and fetches. The borrower's write must be shown, or FETCH must give 40001.
The control does not fetch between the grant and the loan."""

import asyncio
import os
import sys

from lib import connect, verdict, watched
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


async def run(c):
    a, b = await connect(c, 1), await connect(c, 2)
    await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    await a.q("BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM t ORDER BY id")
    token = await a.one("SELECT lease_acquire('t', 2, ttl => '1 min')")
    if not CONTROL:
        await a.q("FETCH c")
    await b.q(f"BEGIN; SELECT lease_use('t', 2, {token}); UPDATE t SET n = n + 5 WHERE id = 2; COMMIT")
    await a.q(f"SELECT lease_use('t', 2, {token})")
    got = await attempt(a, "FETCH c")
    if got != "40001":
        await a.q(f"UPDATE t SET n = {int(got[0][1]) + 1} WHERE id = 2; COMMIT")
        got = await b.one("SELECT n FROM t WHERE id = 2")
    return verdict("40001, or n = 6", got, got in ("40001", "6"))


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
