"""A view of 0.4.0 joins a `char(3)` key with USING to `VALUES` of the same type, and groups by the merged column, as
PostgreSQL allows. It must still answer after an upgrade. It needs $LEASEGRID_V4. In the control the type is `text`."""

import asyncio
import os
import sys

import cluster as nodes
from lib import ask, cluster, verdict

TYPE = "text" if os.environ.get("CONTROL") == "1" else "char(3)"
MADE = f"""CREATE TABLE currencies (code {TYPE} PRIMARY KEY, name text); INSERT INTO currencies VALUES ('EUR', 'euro');
    CREATE VIEW counts AS SELECT code, name, count(*) FROM currencies
        JOIN (VALUES ('EUR'::{TYPE})) wanted (code) USING (code) GROUP BY code;
    TABLE counts"""

newest, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V4"]
with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    assert (before := asyncio.run(ask(c, 1, MADE))) == [["EUR", "euro", "1"]]
    c.stop()
    nodes.BIN = newest
    for node in c.members:
        c.start(node)
    assert not (problems := c.wait_healthy(60)), problems
    got = asyncio.run(ask(c, 1, "TABLE counts"))
    sys.exit(verdict(before, got, got == before))
