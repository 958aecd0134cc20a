"""CREATE TABLE AS drops a declared cast, if it is of a subquery's column whose inferred precision is the same.
`total::numeric(20,2)` over `price * qty AS total` makes a plain numeric column, so later writes are neither rounded
nor refused. 07e257a and PostgreSQL make numeric(20,2). The control casts the expression itself."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a = await connect(c, 1)
        await a.q("CREATE TABLE t (price numeric(10,2), qty int); INSERT INTO t VALUES (1.50, 2)")
        await a.q(
            "CREATE TABLE x AS "
            + (
                "SELECT (price * qty)::numeric(20,2) total FROM t"
                if CONTROL
                else "WITH s AS (SELECT price * qty AS total FROM t) SELECT total::numeric(20,2) FROM s"
            )
        )
        got = await a.one("INSERT INTO x VALUES (1.005) RETURNING total")
        return verdict("1.01", got, got == "1.01")


sys.exit(asyncio.run(main()))
