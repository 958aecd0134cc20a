"""A recursion that walks five rows of a large table by key must not fail for memory because its step also joins a small
`array_agg`. The control takes `max` instead."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CALL = "max(v)" if os.environ.get("CONTROL") == "1" else "array_agg(v ORDER BY id)"
WALK = """WITH RECURSIVE r(id, d, n) AS (SELECT 1, 0, '' UNION ALL
    SELECT b.id, d + 1, md5(b.note) FROM r JOIN tagged b ON b.id = r.id * 2 WHERE d < 4) SELECT count(n) FROM r"""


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
        await conn.q(
            f"CREATE VIEW tagged AS SELECT b.*, x.a FROM big b LEFT JOIN (SELECT p, {CALL} a FROM s GROUP BY p) x ON x.p = b.g"
        )
        got = await ask(c, 1, WALK, 10)
        return verdict([["5"]], got, got == [["5"]])


sys.exit(asyncio.run(main()))
