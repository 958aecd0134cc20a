"""A parent table loses rows for good. `accept-loss` must name each foreign key that has orphans now, and make it
NOT VALID with all else as it was. A key without orphans stays valid."""

import asyncio
import glob
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict
from loss import accept_loss, is_asked_for

SETUP = [
    'CREATE SCHEMA shop; CREATE TABLE shop."Parent" (a int, "B" int, body text, PRIMARY KEY (a, "B"))',
    'INSERT INTO shop."Parent" SELECT g, -g, md5(g::text) FROM generate_series(1, 110000) g',
    """CREATE TABLE child (y int, x int,
        CONSTRAINT "its key" FOREIGN KEY (x, y) REFERENCES shop."Parent" ON DELETE CASCADE DEFERRABLE)""",
    """COMMENT ON CONSTRAINT "its key" ON child IS 'it''s kept'""",
    "INSERT INTO child SELECT -g, g FROM generate_series(1, 110000, 1000) g",
    'CREATE TABLE sound (x int, y int, FOREIGN KEY (x, y) REFERENCES shop."Parent")',
    "INSERT INTO sound VALUES (1, NULL)",
]
KEYS = """SELECT pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint
    WHERE contype = 'f' ORDER BY conname"""


async def main(c):
    for sql in SETUP:
        assert await ask(c, 1, sql) == [], sql
    expected = await ask(c, 1, KEYS)
    expected[0][0] += " NOT VALID"
    for file in glob.glob(f"{c.root}/node-*/segments/*-[012]-*"):
        if os.path.getsize(file) > 50_000:
            os.remove(file)
    cli("scrub", "--dir", c.dir(1))
    assert await is_asked_for(c, 1)
    print(said := accept_loss(c, 1))
    got = await ask(c, 1, KEYS)
    orphans = await ask(c, 1, 'DELETE FROM child WHERE x NOT IN (SELECT a FROM shop."Parent") RETURNING x')
    assert await ask(c, 1, 'ALTER TABLE child VALIDATE CONSTRAINT "its key"') == []
    return verdict(expected, got, got == expected and f"\n{len(orphans)} rows of child" in said)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    code = asyncio.run(main(c))
sys.exit(code)
