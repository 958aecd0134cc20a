"""A recursion or a subquery that reads a few rows of a view must not hold all of the view in memory because a small part of it
depends on the order of rows. The view is of 400 MB, and a node has 256. The control's view does not depend on order."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

WIDE = "SELECT b.id, b.g, {} AS a, repeat(b.note, 625) AS wide FROM big b {}"
JOINED = WIDE.format("x.a", "LEFT JOIN (SELECT p, {} a FROM s GROUP BY p) x ON x.p = b.g")
WALK = """WITH RECURSIVE r(id, d, n) AS (SELECT 1, 0, 0 UNION ALL
    SELECT v.id, d + 1, octet_length(v.wide) FROM r JOIN ({}) v ON v.id = r.id * 2 WHERE d < 1) SELECT sum(n) FROM r"""
NUMBERED = WIDE.format("row_number() OVER (PARTITION BY g ORDER BY id % 7)", "")
QUERIES = [WALK.format(JOINED.format(call)) for call in ("array_agg(v ORDER BY id)", "sum(v::float8)")] + [
    WALK.format(WIDE.format("(SELECT v FROM s WHERE s.id = b.g)", "")),
    f"""SELECT sum(n) FROM s, LATERAL (SELECT octet_length(wide) n FROM ({NUMBERED}) w
        WHERE w.g = s.id AND w.a <= s.v LIMIT 3) l WHERE s.id = 1""",
]
if os.environ.get("CONTROL") == "1":
    QUERIES = [WALK.format(JOINED.format("max(v)"))]
MADE = """CREATE TABLE big (id int PRIMARY KEY, g int, note text); CREATE TABLE s (id int PRIMARY KEY, p int, v int);
    INSERT INTO s SELECT i, i / 2, i % 5 FROM generate_series(1, 40) i;
    INSERT INTO big SELECT i, i % 1000, md5(i::text) FROM generate_series(1, 20000) i"""


async def main():
    with cluster("--memory-mib 256 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        got = [await ask(c, 1, sql, 120) for sql in QUERIES]
        return verdict("20000 each", got, all(own == [["20000"]] for own in got))


sys.exit(asyncio.run(main()))
