"""Deleting all rows but a chosen one of each kind leaves one of each, whether the choice is among ties that a key can break, is held
because no key can, or is joined to another table. The control chooses by `min`."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

ANY = "SELECT kind, any_value(id) AS id FROM items GROUP BY kind"
KEYLESS = "(SELECT * FROM items WHERE id % 2 = 0 UNION ALL SELECT * FROM items WHERE id % 2 = 1) u"
MIXED = "SELECT id, row_number() OVER w AS n, rank() OVER w AS r FROM items WINDOW w AS (PARTITION BY kind ORDER BY rank % 2)"
CHOICES = [
    ANY.replace("kind, ", ""),
    f"SELECT x.id FROM ({ANY}) x JOIN items j ON j.id = x.id",
    f"SELECT DISTINCT ON (kind) id FROM {KEYLESS}",
    f"SELECT id FROM ({MIXED}) x WHERE n = 1 AND r = 1",
    "SELECT DISTINCT ON (i.kind) i.id FROM items i JOIN kinds k ON k.kind = i.kind ORDER BY i.kind, i.rank % 2",
    "SELECT (SELECT any_value(id) FROM items j WHERE j.kind = k.kind) FROM kinds k",
    "SELECT (SELECT id FROM items j WHERE j.kind = k.kind ORDER BY rank % 2 LIMIT 1) FROM kinds k",
]
if os.environ.get("CONTROL") == "1":
    CHOICES = ["SELECT min(id) FROM items GROUP BY kind"]


async def main():
    with cluster("--memory-mib 512 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE items (id int PRIMARY KEY, kind int NOT NULL, rank int, note text)")
        await conn.q("""INSERT INTO items SELECT i, i % 1000, i * 7919::bigint % 300007, md5(i::text)
            FROM generate_series(1, 300000) i""")
        await conn.q("CREATE TABLE kinds AS SELECT DISTINCT kind FROM items")
        await asyncio.sleep(15)  # for its tablets to split and spread
        await conn.q("CREATE VIEW ranked AS SELECT * FROM items ORDER BY rank")
        got = [await conn.one(f"SELECT count(*) FROM ranked WHERE kind < 0 OR id IN ({own})") for own in CHOICES]
        await conn.q(f"DELETE FROM items WHERE id IN (SELECT id FROM ranked WHERE id NOT IN ({CHOICES[-1]}))")
        got += (await conn.q("SELECT count(*), count(DISTINCT kind) FROM items"))[0]
        return verdict("1000 each", got, set(got) == {"1000"})


sys.exit(asyncio.run(main()))
