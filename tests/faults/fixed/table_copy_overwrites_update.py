"""A REPEATABLE READ transaction reads a row, and another session then updates it. If the first copies the table with
an ALTER, it can write that row with no 40001, and the other's update is lost. PostgreSQL does the same. The control
leaves out the ALTER."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await a.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
        seen = int(await a.one("SELECT n FROM t WHERE id = 1"))
        await b.q("UPDATE t SET n = n + 10 WHERE id = 1")
        try:
            if not CONTROL:
                await a.q("ALTER TABLE t ALTER n TYPE bigint")
            await a.q(f"UPDATE t SET n = {seen + 1} WHERE id = 1")
            await a.q("COMMIT")
            outcome = "committed"
        except PgError as e:
            outcome = e.code
            await a.q("ROLLBACK")
        got = outcome, await b.one("SELECT n FROM t")
        return verdict(("40001", "10"), got, got == ("40001", "10"))


sys.exit(asyncio.run(main()))
