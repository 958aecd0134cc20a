"""A subquery that picks one id of each kind by `(array_agg(id))[1]` reads nothing of the outer row, and so has one answer for the
statement. Deleting all other rows leaves one of each kind. The control sorts the list."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

ORDER = "ORDER BY id" if os.environ.get("CONTROL") == "1" else ""
PICKED = f"SELECT kind, (array_agg(id {ORDER}))[1] FROM items GROUP BY kind"
COUNT = f"SELECT count(*) FROM items WHERE kind < 0 OR (kind, id) IN ({PICKED})"
DELETE = f"DELETE FROM items WHERE id IN (SELECT id FROM ranked WHERE (kind, id) NOT IN ({PICKED}))"


async def main():
    with shared_cluster("--memory-mib 512 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE items (id int PRIMARY KEY, kind int NOT NULL, rank int, note text)")
        await conn.q("""INSERT INTO items SELECT i, i % 1000, i * 7919::bigint % 300007, md5(i::text)
            FROM generate_series(1, 300000) i""")
        await asyncio.sleep(15)  # for its tablets to split and spread
        await conn.q("CREATE VIEW ranked AS SELECT * FROM items ORDER BY rank")
        count = await conn.one(COUNT)
        await conn.q(DELETE)
        got = count, await conn.q("SELECT count(*), count(DISTINCT kind) FROM items")
        expected = "1000", [["1000", "1000"]]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
