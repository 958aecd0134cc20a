"""A recursion reads two rows of a view that makes a choice, so all of it is held. It is of 60 MB, and queries have 32."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TABLE big (id int PRIMARY KEY, note text);
    INSERT INTO big SELECT i, md5(i::text) FROM generate_series(1, 20000) i"""
WALK = """WITH RECURSIVE r(id, d, n) AS (SELECT 1, 0, 0 UNION ALL
    SELECT v.id, d + 1, octet_length(v.wide) FROM r JOIN ({}) v ON v.id = r.id * 2 WHERE d < 2) SELECT sum(n) FROM r"""
WIDE = "SELECT id, repeat(note, 100) AS wide FROM big"
VIEWS = [f"{WIDE} LIMIT 20000", f"WITH m AS MATERIALIZED ({WIDE}) SELECT * FROM m"]


async def main():
    with shared_cluster("--memory-mib 256 --query-memory-mib 32 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        got = [await ask(c, 1, WALK.format(view), 120) for view in VIEWS]
        return verdict("6400 each", got, all(own == [["6400"]] for own in got))


sys.exit(asyncio.run(main()))
