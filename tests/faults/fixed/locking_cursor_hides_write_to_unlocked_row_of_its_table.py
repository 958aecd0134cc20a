"""A cursor locks one row, and reads another of the same table by a join or a subquery. That one is written and then leased.
FETCH must show the write, or give 40001. The control's cursors lock nothing."""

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
    got = []
    for query, lock in [
        ("SELECT p.n FROM t x JOIN t p ON p.id = x.id - 1 WHERE x.id = 3", "FOR UPDATE OF x"),
        ("SELECT (SELECT n FROM t WHERE id = 2) FROM t WHERE id = 3", "FOR UPDATE"),
    ]:
        await b.q("UPDATE t SET n = 0")
        await a.q(f"BEGIN; DECLARE c CURSOR FOR {query} {'' if CONTROL else lock}")
        await b.q("UPDATE t SET n = 7 WHERE id = 2")
        await a.q("SELECT lease_acquire('t', 2, ttl => '1 min')")
        got.append(await attempt(a, "FETCH c"))
        await a.q("ROLLBACK; SELECT lease_release()")
    return verdict("40001 or 7, twice", got, all(one in ("40001", [["7"]]) for one in got))


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        return (await watched(c, run(c), 2048))[0]


sys.exit(asyncio.run(main()))
