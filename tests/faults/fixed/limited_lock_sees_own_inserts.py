"""An INSERT .. SELECT .. LIMIT n FOR UPDATE over a join sees none of its own writes, even if it goes row by row: as an
upsert into the table that it locks does, and any insert that calls currval.
The control has no LIMIT, and picks the same rows by their keys."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

FIRST = "AND t.id <= {} ORDER BY t.id" if os.environ.get("CONTROL") == "1" else "ORDER BY t.id LIMIT 40"
# Each row takes the old value of the row before it, plus one.
UPSERT = f"""INSERT INTO t SELECT t.id, t.g, p.x + 1 FROM t JOIN t p ON p.id = t.id - 10 WHERE true {FIRST.format(410)}
    FOR UPDATE OF t ON CONFLICT (id) DO UPDATE SET x = excluded.x"""
# Each of the first 40 rows gets a copy.
COPY = f"""INSERT INTO t SELECT id + 1, g, currval('s') FROM t JOIN u USING (g) WHERE ok {FIRST.format(400)} FOR UPDATE OF t"""


async def main():
    with shared_cluster("--memory-mib 256 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q(
            "CREATE TABLE t (id int PRIMARY KEY, g int, x bigint); CREATE TABLE u (g int PRIMARY KEY, ok bool)"
        )
        await conn.q("CREATE SEQUENCE s; SELECT nextval('s')")
        await conn.q("INSERT INTO u SELECT g, true FROM generate_series(1, 3000) g")
        await conn.q("INSERT INTO t SELECT g * 10, g, 0 FROM generate_series(1, 3000) g")
        await conn.q(UPSERT)
        values = await conn.q("SELECT x, count(*) FROM t WHERE x > 0 GROUP BY x ORDER BY x")
        await conn.q(COPY)
        copies = await conn.q("SELECT id % 10, count(*) FROM t WHERE id % 10 > 0 GROUP BY 1 ORDER BY 1")
        expected, got = "values [['1', '40']], copies [['1', '40']]", f"values {values}, copies {copies}"
        return verdict(expected, got, expected == got)


sys.exit(asyncio.run(main()))
