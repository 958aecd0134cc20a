"""A view of 0.4.0 joins an integer to a bigint with USING, and groups by the left column. It must still answer after
an upgrade. It needs $LEASEGRID_V4. In the control both columns are integers."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

TYPE = "int" if os.environ.get("CONTROL") == "1" else "bigint"
MADE = f"""CREATE TABLE a (x int); CREATE TABLE b (x {TYPE}); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1);
    CREATE VIEW counts AS SELECT x, count(*) FROM a JOIN b USING (x) GROUP BY a.x; TABLE counts"""

newest, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V4"]
with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    assert (before := asyncio.run(ask(c, 1, MADE))) == [["1", "1"]]
    c.stop()
    nodes.BIN = newest
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems
    got = asyncio.run(ask(c, 1, "TABLE counts"))
    sys.exit(verdict(before, got, got == before))
