"""A row's other columns change after a REPEATABLE READ block's snapshot. The block may still lock it FOR KEY SHARE, as in
PostgreSQL. In the control another row changes."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CHANGED = 2 if os.environ.get("CONTROL") == "1" else 1


async def main(c):
    a, b = await connect(c, 1), await connect(c, 2)
    await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
    await a.q("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
    await b.q(f"UPDATE t SET n = 1 WHERE id = {CHANGED}")
    try:
        got = await a.q("SELECT n FROM t WHERE id = 1 FOR KEY SHARE")
    except PgError as error:
        got = error.code
    return verdict([["0"]], got, got == [["0"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
