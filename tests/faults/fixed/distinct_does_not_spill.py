"""Sorts and aggregates must spill, also for `DISTINCT ON`, for several `DISTINCT` calls in one list, and under a large
`LIMIT`. The table is larger than the memory for queries, but no partition and no result is large."""

import asyncio
import sys

from lib import ask, cluster, verdict

ROWS = 600_000
ANSWERS = {
    "SELECT count(*), count(DISTINCT id % 1000) FROM (SELECT DISTINCT ON (s) s, id FROM t ORDER BY s, id DESC) z": [
        [ROWS, 1000]
    ],
    "SELECT count(DISTINCT s), count(DISTINCT k), count(*) FROM t": [[ROWS, 1000, ROWS]],
    "SELECT count(DISTINCT s) FILTER (WHERE k > 0) FROM t": [[ROWS - 600]],
    "SELECT k % 2, sum(DISTINCT k), count(DISTINCT s) FILTER (WHERE k < 3), count(*) FILTER (WHERE k < 5), max(id)"
    " FROM t GROUP BY 1 ORDER BY 1": [[0, 249500, 1200, 1800, ROWS], [1, 250000, 600, 1200, ROWS - 1]],
    "SELECT count(DISTINCT s), sum(DISTINCT k), count(*) FROM t WHERE k < 0": [[0, None, 0]],
    "SET leasegrid.workers = 1; SELECT count(a), count(b), count(c), count(d), count(e) FROM (SELECT s a, s || 'b' b,"
    " s || 'c' c, s || 'd' d, s || 'e' e FROM t ORDER BY a, b, c, d, e LIMIT 99000 OFFSET 7) z": [[99000] * 5],
}


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
        rows = f"SELECT g AS id, md5(g::text) || repeat('x', 200) AS s, g % 1000 AS k FROM generate_series(1, {ROWS}) g"
        assert await ask(c, 1, f"CREATE TABLE t AS {rows}", 200) == []
        got = [await ask(c, 1, query, 200) for query in ANSWERS]
        expected = [[[None if n is None else str(n) for n in row] for row in rows] for rows in ANSWERS.values()]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
