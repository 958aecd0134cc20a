"""Two queries of 50,000 rows have a condition with + 1 that leaves few pairs. They must apply it before they pair
every row with every other, and so end in well under 10 s. The control has the same conditions on a stored
column."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

NEXT = "next" if os.environ.get("CONTROL") == "1" else "id + 1"
SETUP = """CREATE TABLE t (id int PRIMARY KEY, next int, kind int);
INSERT INTO t SELECT i, i + 1, i % 2 FROM generate_series(1, 50000) i;
CREATE TABLE chosen (id int PRIMARY KEY); INSERT INTO chosen VALUES (2);
CREATE VIEW pairs AS SELECT a.id AS a_id, a.next AS a_next, b.id AS b_id, b.next AS b_next
FROM t a, t b WHERE a.id + b.id >= (SELECT min(id) FROM chosen)"""
QUERIES = (
    f"SELECT count(*) FROM t a JOIN t b USING (kind) WHERE a.{NEXT} IN (SELECT id FROM chosen)",
    f"SELECT count(*) FROM pairs JOIN t ON a_{NEXT} = t.id AND b_{NEXT} = t.next",
)


async def main(c):
    assert await ask(c, 1, SETUP) == await ask(c, 1, "ANALYZE") == []
    got = [await ask(c, 1, f"SET statement_timeout = '10s'; {query}") for query in QUERIES]
    return verdict(expected := [[["25000"]], [["49999"]]], got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
