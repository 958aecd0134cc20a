"""With no fault at all, a one-row write fails with 40003 ("may or may not have been saved: the table was dropped"),
though the table exists and nothing was saved. It only has to wait for a TRUNCATE, or an ALTER TABLE that copies the
table, in line behind an open transaction that wants the same row. A lone statement has no transaction id, so its
client can neither learn the outcome nor safely retry. With nobody ahead of it, the same write simply runs on the
changed table."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
WRITE = "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8") as c:
        admin, block, lone = [await connect(c, i) for i in (1, 2, 3)]
        await admin.q(
            "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE log (k serial PRIMARY KEY)"
        )

        async def attempt(conn):
            try:
                await conn.q(WRITE)
                return conn.tag
            except PgError as e:
                return f"ERROR {e}"

        got = []
        for change in ("ALTER TABLE t ALTER n TYPE numeric", "TRUNCATE t"):
            await admin.q("BEGIN; " + change)
            await block.q("BEGIN; INSERT INTO log DEFAULT VALUES")
            ahead = None if CONTROL else asyncio.create_task(attempt(block))
            await asyncio.sleep(0.5)
            behind = asyncio.create_task(attempt(lone))
            await asyncio.sleep(0.5)
            await admin.q("COMMIT")
            print(f"{change}: the open transaction got {ahead and await ahead}")
            await asyncio.sleep(1)
            await block.q("COMMIT")
            got.append(await asyncio.wait_for(behind, 30))
        return verdict("the lone write gets INSERT 0 1 both times", got, got == ["INSERT 0 1"] * 2)


sys.exit(asyncio.run(main()))
