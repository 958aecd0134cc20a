"""A subquery that reads nothing of the outer row has one answer for the whole statement, also over sorted rows. So (1) exactly
100,000 rows are IN a LIMIT 100000, and (2) deleting all but one row of each group leaves one of each. The control's view has no order."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

ORDER = "" if os.environ.get("CONTROL") == "1" else "ORDER BY rank"
SAMPLE = "SELECT count(*) FILTER (WHERE id IN (SELECT id FROM items LIMIT 100000)) FROM ranked"
KINDS = "SELECT DISTINCT ON (kind) id FROM items"
NUMBERED = "SELECT id, row_number() OVER (PARTITION BY kind) AS n FROM items"
ONE_OF_EACH = [
    f"SELECT count(*) FROM items WHERE kind < 0 OR id IN ({KINDS})",
    f"SELECT count(*) FROM items WHERE kind < 0 OR id IN (SELECT id FROM ({NUMBERED}) x WHERE n = 1)",
    f"WITH t AS MATERIALIZED ({KINDS}) SELECT count(*) FROM ranked WHERE id IN (SELECT id FROM t)",
    f"WITH t AS MATERIALIZED ({KINDS}) SELECT 300000 - count(*) FROM ranked r WHERE NOT EXISTS (SELECT FROM t WHERE t.id = r.id)",
]
DELETE = """DELETE FROM items WHERE id IN (
    SELECT id FROM ranked WHERE id NOT IN (SELECT DISTINCT ON (kind) id FROM items))"""


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE items (id int PRIMARY KEY, kind int, rank int, note text)")
        await conn.q("""INSERT INTO items SELECT i, i % 1000, i * 7919::bigint % 300007, md5(i::text)
            FROM generate_series(1, 300000) i""")
        await asyncio.sleep(15)  # for its tablets to split and spread
        await conn.q(f"CREATE VIEW ranked AS SELECT * FROM items {ORDER}")
        sampled = {await conn.one(SAMPLE) for _ in range(5)}
        counts = [await conn.one(sql) for sql in ONE_OF_EACH]
        await conn.q(DELETE)
        got = sampled, counts, await conn.q("SELECT count(*), count(DISTINCT kind) FROM items")
        expected = {"100000"}, ["1000"] * 4, [["1000", "1000"]]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
