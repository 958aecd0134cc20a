"""A cluster of 0.5.0 ($LEASEGRID_V5) is upgraded node by node. Publications and slots must be refused until `finalize`,
and an owner of 0.5.0 must get no remark with a row that one transaction inserts and deletes."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_V5"], nodes.BIN
SETUP = "CREATE ROLE clerk; CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '1 hour')"
OUTBOX = "INSERT INTO t VALUES (1), (2); DELETE FROM t"
CHANGES = [
    "CREATE PUBLICATION p FOR TABLE t",
    "ALTER ROLE clerk REPLICATION",
    "SELECT pg_create_logical_replication_slot('s', 'pgoutput') IS NULL",
]


async def upgrade(c):
    assert await ask(c, 1, SETUP, 60) == []
    nodes.BIN, counts = NEW, []
    for i in c.members:
        c.kill(i)
        c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        assert await ask(c, i, OUTBOX, 60) == []
        counts.append(await ask(c, 6, "SELECT count(*) FROM t", 60))
    before = [await ask(c, 1, change) for change in CHANGES]
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    return counts, before, [await ask(c, 1, change) for change in CHANGES]


nodes.BIN = OLD
with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1", 6) as c:
    counts, before, after = got = asyncio.run(upgrade(c))
is_right = counts == [[["0"]]] * 6 and all("0A000" in said for said in before) and after == [[], [], [["f"]]]
sys.exit(verdict("an empty table, three refusals, and then none", got, is_right))
