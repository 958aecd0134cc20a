"""A subquery in a branch that stays guarded, here for its `LIMIT`, sends all its outer rows through the gateway. Eight such
queries at once must take them in batches that fit in its memory."""

import asyncio
import sys

from lib import ask, cluster, verdict

ROWS = 300_000
MADE = f"""CREATE TABLE t (id int PRIMARY KEY, kind int); CREATE TABLE parents (id int PRIMARY KEY);
INSERT INTO t SELECT g, g % 10 FROM generate_series(1, {ROWS}) g; INSERT INTO parents SELECT generate_series(1, 1000)"""
ASKED = "SELECT count(*) FROM t WHERE kind = 1 OR id IN (SELECT id FROM parents WHERE id + 1 > 1 LIMIT 999999)"


async def main():
    with cluster("--memory-mib 256 --threads 1", 6) as c:
        assert await ask(c, 1, MADE, 120) == []
        expected = [[[str(ROWS // 10 + 900)]]] * 8
        got = await asyncio.gather(*[ask(c, 1, ASKED, 300) for _ in expected])
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
