"""An index's key has the text of an enum's label, which is then renamed. As in PostgreSQL, it must be refused, or else
queries would miss its rows."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TYPE mood AS ENUM ('low'); CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t SELECT g, g FROM generate_series(1, 2000) g"""
KEY = "n + length('{}'::mood::text)"


async def main(c):
    assert await ask(c, 1, MADE) == []
    print("the index:", await ask(c, 1, f"CREATE INDEX ON t (({KEY.format('low')}))"))
    assert await ask(c, 1, "ALTER TYPE mood RENAME VALUE 'low' TO 'lowest'") == []
    got = await ask(c, 1, f"SELECT id FROM t WHERE {KEY.format('lowest')} = 16")
    return verdict([["10"]], got, got == [["10"]])


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
