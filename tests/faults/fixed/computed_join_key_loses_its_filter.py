"""An equality with a constant must reach a join's other side though its key is computed, as in PostgreSQL. Otherwise
all groups are computed, and those that nobody asked for fail. In the control the query repeats the equality itself."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = """CREATE TABLE e (id int PRIMARY KEY, name text, v text); CREATE TABLE f (id int PRIMARY KEY, name text);
INSERT INTO e SELECT g, CASE g % 2 WHEN 0 THEN 'Age' ELSE 'Colour' END, CASE g % 2 WHEN 0 THEN g::text ELSE 'red' END
    FROM generate_series(1, 100) g;
INSERT INTO f SELECT g, CASE g % 2 WHEN 0 THEN 'age' ELSE 'colour' END FROM generate_series(1, 5000) g"""
ON = "g.k = f.name" + " AND g.k = 'age'" * CONTROL
GROUPS = "(SELECT lower(name) AS k, sum(v::int) FROM e GROUP BY 1) g"
READS = [
    f"SELECT count(*), max(sum) FROM f {join} {GROUPS} ON {ON} WHERE f.name = 'age'" for join in ("JOIN", "LEFT JOIN")
]
EXPECTED = [[["2500", "2550"]]] * 2


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, read, 8) for read in READS]
        return verdict(EXPECTED, got, got == EXPECTED)


sys.exit(asyncio.run(main()))
