"""A cluster of 0.5.0 ($LEASEGRID_V5) is upgraded node by node. Joins must run through both releases meanwhile, and what
0.5.0 could not read in a role must be refused until `finalize`."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_V5"], nodes.BIN
SETUP = """CREATE ROLE clerk; CREATE TABLE t (id int PRIMARY KEY, note text);
INSERT INTO t SELECT g, repeat(md5(g::text), 4) FROM generate_series(1, 400000) g"""
JOIN = "SELECT count(*), max(a.note || b.note) > '' FROM t a FULL JOIN t b USING (id)"
CHANGES = [
    "ALTER ROLE clerk CONNECTION LIMIT 1",
    "ALTER ROLE clerk SET leasegrid.max_queries = 1",
    "ALTER ROLE clerk SET transaction_timeout = '1min'",
    "GRANT SELECT (id) ON t TO clerk",
    "GRANT pg_read_all_data TO clerk",
]


async def upgrade(c):
    assert await ask(c, 1, SETUP, 60) == []
    nodes.BIN, joins = NEW, []
    for i in c.members:
        c.kill(i)
        c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        if i == 3:
            joins += [await ask(c, via, JOIN, 60) for via in (1, 6)]
    before = [await ask(c, 1, change) for change in CHANGES]
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    return [*joins, await ask(c, 1, JOIN, 60)], before, [await ask(c, 1, change) for change in CHANGES]


nodes.BIN = OLD
with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1 --segment-kib 1024", 6) as c:
    joins, before, after = got = asyncio.run(upgrade(c))
is_right = joins == [[["400000", "t"]]] * 3 and all("0A000" in said for said in before) and not any(after)
sys.exit(verdict("three answers, five refusals, and then none", got, is_right))
