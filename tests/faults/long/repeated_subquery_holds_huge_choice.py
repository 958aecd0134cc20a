"""A recursion that reads two rows of a view fails with 53200 if the view makes a choice that no key settles, since all of it is then
held in memory. The view is of 400 MB, and a node has 256. The control's view makes no choice."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

MADE = """CREATE TABLE big (id int PRIMARY KEY, g int, note text);
    INSERT INTO big SELECT i, i % 1000, md5(i::text) FROM generate_series(1, 20000) i"""
WALK = """WITH RECURSIVE r(id, d, n) AS (SELECT 1, 0, 0 UNION ALL
    SELECT v.id, d + 1, octet_length(v.wide) FROM r JOIN ({}) v ON v.id = r.id * 2 WHERE d < 2) SELECT sum(n) FROM r"""
WIDE = "SELECT id, repeat(note, 625) AS wide FROM big"
KEYLESS = "(SELECT * FROM big WHERE id % 2 = 0 UNION ALL SELECT * FROM big WHERE id % 2 = 1) u"
VIEWS = [
    f"{WIDE} LIMIT 20000",
    f"SELECT id, repeat(note, 625) || left(row_number() OVER (PARTITION BY g)::text, 0) AS wide FROM {KEYLESS}",
    f"WITH m AS MATERIALIZED ({WIDE}) SELECT * FROM m",
]
if os.environ.get("CONTROL") == "1":
    VIEWS = [WIDE]


async def main():
    with cluster("--memory-mib 256 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        got = [await ask(c, 1, WALK.format(view), 120) for view in VIEWS]
        return verdict("40000 each", got, all(own == [["40000"]] for own in got))


sys.exit(asyncio.run(main()))
