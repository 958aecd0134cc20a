"""A subquery in a branch must not run if the statement finds no row, so one that never ends must not hang it. The
control's recursion ends."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

END = "WHERE n < 9" if os.environ.get("CONTROL") == "1" else ""
QUERY = f"""WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c {END})
    SELECT coalesce(v, (SELECT max(n) FROM c)) FROM t WHERE id = -1"""


async def main():
    with shared_cluster("--memory-mib 256 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int)")
        await ask(c, 1, "INSERT INTO t VALUES (1, 1)")
        got = await ask(c, 1, f"SET statement_timeout = '3s'; {QUERY}")
        return verdict([], got, got == [])


sys.exit(asyncio.run(main()))
