"""A REPEATABLE READ transaction that begins with COPY FROM takes no snapshot then. Its next query shows what others
committed after the COPY, and an UPDATE of such a row succeeds. PostgreSQL shows the old row and fails the UPDATE
with 40001, as this does after an INSERT."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
        await a.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
        await (a.q("INSERT INTO t VALUES (2, 0)") if CONTROL else a.q("COPY t FROM STDIN", b"2\t0\n"))
        await b.q("UPDATE t SET v = 5 WHERE id = 1")
        got = [await a.one("SELECT v FROM t WHERE id = 1")]
        try:
            await a.q("UPDATE t SET v = 1 WHERE id = 1")
            got.append(a.tag)
        except PgError as e:
            got.append(e.code)
        return verdict(["0", "40001"], got, got == ["0", "40001"])


sys.exit(asyncio.run(main()))
