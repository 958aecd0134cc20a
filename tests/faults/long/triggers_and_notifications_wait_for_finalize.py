"""A cluster of 0.5.0 ($LEASEGRID_V5) is upgraded node by node. Each new node must refuse triggers, LISTEN and NOTIFY until
`finalize`, and then all must take them."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

OLD, NEW = os.environ["LEASEGRID_V5"], nodes.BIN
CHANGES = [
    "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := -NEW.id; RETURN NEW; END'",
    "CREATE OR REPLACE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()",
    "LISTEN a",
    "NOTIFY a",
    "SELECT pg_notify('a', '')",
]
# 0.5.0 takes these, and must still read the table's definition afterwards.
KEPT = "ALTER TABLE t DISABLE TRIGGER ALL; ALTER TABLE t ENABLE TRIGGER ALL; UNLISTEN *"


async def upgrade(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)", 60) == []
    nodes.BIN, before = NEW, []
    for i in c.members:
        c.kill(i)
        c.start(i)
        assert not (problems := c.wait_healthy(60)), problems
        before += [await ask(c, i, change) for change in CHANGES]
        assert (said := await ask(c, i, KEPT, 60)) == [], said
        assert (said := await ask(c, 6, "TABLE t", 60)) == [["0"]], said
    assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    after = [await ask(c, i, change) for i in c.members for change in CHANGES]
    return before, after, await ask(c, 6, "INSERT INTO t VALUES (1) RETURNING id")


nodes.BIN = OLD
with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1", 6) as c:
    before, after, fired = got = asyncio.run(upgrade(c))
is_right = (
    all("during an upgrade" in said for said in before) and after == [[], [], [], [], [[""]]] * 6 and fired == [["-1"]]
)
sys.exit(verdict("refusals, then none, and a row that the trigger has changed", got, is_right))
