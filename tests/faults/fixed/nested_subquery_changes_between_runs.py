"""A query that reads nothing of the outer row has one answer for the whole statement, also inside a correlated subquery or a
recursive step. So (1) deleting the rows that a MATERIALIZED query has not chosen leaves one of each kind, and (2) a constant
subquery has one value. The control saves the choice in a table first."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
CHOICE = "SELECT DISTINCT ON (kind) id FROM items"
KINDS = "SELECT id FROM chosen" if CONTROL else CHOICE
TOTAL = f"(SELECT sum(id) FROM ({KINDS}) k)"
ONE_VALUE = [
    f"SELECT count(DISTINCT (SELECT {TOTAL} FROM items j WHERE j.id = i.id LIMIT 1)) FROM items i WHERE id < 7",
    f"""WITH RECURSIVE r(n, s) AS (SELECT 0, NULL::bigint UNION ALL SELECT n + 1, {TOTAL} FROM r WHERE n < 10)
        SELECT count(DISTINCT s) FROM r""",
]
DELETE = f"""WITH kept AS MATERIALIZED ({KINDS})
    DELETE FROM items i WHERE (SELECT 1 FROM kept WHERE kept.id = i.id LIMIT 1) IS NULL"""


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE items (id int PRIMARY KEY, kind int, rank int, note text)")
        await conn.q("""INSERT INTO items SELECT i, i % 1000, i * 7919::bigint % 300007, md5(i::text)
            FROM generate_series(1, 300000) i""")
        await asyncio.sleep(15)  # for its tablets to split and spread
        await conn.q(f"CREATE TABLE chosen AS {CHOICE}")
        values = [await conn.one(sql) for sql in ONE_VALUE]
        await conn.q(DELETE)
        got = await conn.q("SELECT count(*), count(DISTINCT kind) FROM items"), values
        expected = [["1000", "1000"]], ["1", "1"]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
