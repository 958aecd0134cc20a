"""A rule of docs/queries.md. A long series under a subquery gives the right rows, and with ORDER BY gives them in order.
The control's series is too short to be shared among workers."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

ROWS = 99_999 if os.environ.get("CONTROL") == "1" else 120_000
MADE = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 1000) i"
QUERY = f"SELECT i, (SELECT v FROM t WHERE id = i % 100) FROM generate_series(1, {ROWS}) i"


async def main():
    with shared_cluster("--memory-mib 512 --threads 2", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        expected = [[str(i), str(i % 100) if i % 100 else None] for i in range(1, ROWS + 1)]
        unordered = sorted(await ask(c, 1, QUERY, 120), key=lambda row: int(row[0]))
        got = unordered == expected, await ask(c, 1, f"{QUERY} ORDER BY i", 120) == expected
        return verdict("the right rows without ORDER BY, and the right order with it", got, all(got))


sys.exit(asyncio.run(main()))
