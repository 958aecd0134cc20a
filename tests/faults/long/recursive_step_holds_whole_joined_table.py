"""A recursion or a subquery that reads a few rows of a large table by key must not fail for memory because the table is seen
through a view with a list, a sum of floats, a subquery or a window. The control's view has none of those."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

JOINED = "SELECT b.*, x.a FROM big b LEFT JOIN (SELECT p, {} a FROM s GROUP BY p) x ON x.p = b.g"
VIEWS = [
    JOINED.format("array_agg(v ORDER BY id)"),
    JOINED.format("array_agg(DISTINCT v)"),
    JOINED.format("sum(v::float8)"),
    "SELECT b.*, (SELECT v FROM s WHERE s.id = b.g) a FROM big b",
    "SELECT b.*, (SELECT v FROM s WHERE s.p = b.g ORDER BY v LIMIT 1) a FROM big b",
    "SELECT * FROM big WHERE g NOT IN (SELECT id + 100 FROM s LIMIT 3)",
]
WALK = """WITH RECURSIVE r(id, d, n) AS (SELECT 1, 0, '' UNION ALL
    SELECT b.id, d + 1, md5(b.note) FROM r JOIN ({}) b ON b.id = r.id * 2 WHERE d < 4) SELECT count(n) FROM r"""
FIRSTS = """SELECT count(x) FROM s, LATERAL (SELECT md5(note) x FROM (SELECT *, {} n FROM big) w
    WHERE w.g = s.id AND w.n <= s.v LIMIT 3) l WHERE s.id <= 3 AND s.id > 1"""
WINDOWS = ["row_number() OVER (PARTITION BY g ORDER BY id)", "row_number() OVER (PARTITION BY g ORDER BY id % 7)"]
WINDOWS += ["rank() OVER (PARTITION BY g ORDER BY id + 1)"]
QUERIES = [WALK.format(view) for view in VIEWS] + [FIRSTS.format(window) for window in WINDOWS]
if os.environ.get("CONTROL") == "1":
    QUERIES = [WALK.format(JOINED.format("max(v)"))]


async def main():
    with cluster("--memory-mib 256 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q(
            "CREATE TABLE big (id int PRIMARY KEY, g int, note text); CREATE TABLE s (id int PRIMARY KEY, p int, v int)"
        )
        await conn.q("INSERT INTO s SELECT i, i / 2, i % 5 FROM generate_series(1, 40) i")
        for k in range(0, 600000, 10000):
            await conn.q(
                f"INSERT INTO big SELECT i, i % 1000, repeat(md5(i::text), 16) FROM generate_series({k + 1}, {k + 10000}) i"
            )
        got = [await ask(c, 1, sql, 120) for sql in QUERIES]
        return verdict("5 rows each", got, all(own == [["5"]] for own in got))


sys.exit(asyncio.run(main()))
