"""With no ORDER BY, a series of 100,000 integers or more loses its order under a subquery in the select list. PostgreSQL keeps it.
The control's series is of 99,999."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

ROWS = 99_999 if os.environ.get("CONTROL") == "1" else 120_000
MADE = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 1000) i"
QUERY = f"SELECT i, (SELECT v FROM t WHERE id = i % 100) FROM generate_series(1, {ROWS}) i"


async def main():
    with cluster("--memory-mib 512 --threads 2", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        got = [int(row[0]) for row in await ask(c, 1, QUERY, 120)]
        assert sorted(got) == list(range(1, ROWS + 1))
        misplaced = sum(own != place for place, own in enumerate(got, 1))
        return verdict("0 rows out of place", misplaced, misplaced == 0)


sys.exit(asyncio.run(main()))
