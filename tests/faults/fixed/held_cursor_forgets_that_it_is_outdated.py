"""A cursor is older than a write to row 1, which is then leased. While the connection does not have the lease for a moment (between two
transactions that call lease_use, or behind a release that is rolled back), it fetches another row. With the lease again, it must
get row 1's new value or 40001. The control leaves out the fetch in between."""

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
        await a.q(
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE log (id int)"
        )
        between, read, got = "SELECT 1" if CONTROL else "FETCH c", "SELECT id, n FROM t ORDER BY id DESC", []

        await a.q(f"DECLARE c CURSOR WITH HOLD FOR {read}")
        await b.q("UPDATE t SET n = 1 WHERE id = 1")
        token = await b.one("SELECT lease_acquire('t', 1, ttl => '1 min', attach => false)")
        use = f"BEGIN; SELECT lease_use('t', 1, {token})"
        await a.q(f"{use}; INSERT INTO log VALUES (1); COMMIT")
        await a.q(between)
        await a.q(use)
        got.append(await attempt(a, "FETCH ALL c"))
        await a.q(f"ROLLBACK; CLOSE ALL; SELECT lease_release('t', 1, {token})")

        await a.q(f"BEGIN; DECLARE c CURSOR FOR {read}")
        await b.q("UPDATE t SET n = 2 WHERE id = 1")
        await a.q("SELECT lease_acquire('t', 1, ttl => '1 min')")
        await a.q("SAVEPOINT s; UPDATE t SET n = n WHERE id = 1 RETURNING lease_release()")
        await a.q(between)
        await a.q("ROLLBACK TO s")
        got.append(await attempt(a, "FETCH ALL c"))
        expected = [[["1", "1"]], [["1", "2"]]]
        return verdict(
            f"{expected}, or 40001", got, all(own in (new, "40001") for own, new in zip(got, expected, strict=True))
        )


sys.exit(asyncio.run(main()))
