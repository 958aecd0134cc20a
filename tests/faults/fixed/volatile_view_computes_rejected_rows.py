"""A view with a volatile column, matched by an equality in EXISTS or LATERAL, must not compute a column for rows that
the subquery rejects, or one that nothing reads. In the control the view has no volatile column."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
MADE = f"""CREATE TABLE s (id int PRIMARY KEY); INSERT INTO s SELECT generate_series(1, 20);
CREATE TABLE u (id int PRIMARY KEY, x int); INSERT INTO u SELECT g, g % 7 FROM generate_series(1, 2000) g;
CREATE VIEW v AS SELECT id, x, 10 / x AS q, {"0.5" if CONTROL else "random()"} AS r FROM u"""
READS = [
    "SELECT count(*) FROM s WHERE EXISTS (SELECT FROM v WHERE v.id = s.id AND x <> 0 AND q > 1)",
    "SELECT count(q) FROM s, LATERAL (SELECT * FROM v WHERE v.id = s.id AND x <> 0) l",
    "SELECT count(*) FROM s, LATERAL (SELECT * FROM v WHERE v.id = s.id) l",
]
EXPECTED = [[["15"]], [["18"]], [["20"]]]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        got = [await ask(c, 1, read, 8) for read in READS]
        return verdict(EXPECTED, got, got == EXPECTED)


sys.exit(asyncio.run(main()))
