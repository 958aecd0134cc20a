"""A FOR UPDATE cursor passes over a row that its own transaction has updated since it was opened, as in PostgreSQL.
But it decides that by comparing values. If the row was also written before, and the later update leaves the same
values, the cursor gives the row."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        await conn.q(
            "BEGIN; UPDATE t SET v = 1 WHERE id = 2; DECLARE k CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE"
        )
        await conn.q(f"UPDATE t SET v = {2 if CONTROL else 1} WHERE id = 2")
        got, expected = await conn.q("FETCH ALL FROM k"), [["1"], ["3"]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
