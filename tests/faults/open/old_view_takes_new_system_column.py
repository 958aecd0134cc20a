"""A view of 0.5.0 ($LEASEGRID_V5) names a table's column in a subquery over pg_proc, which has since gained a column of that
name. It must give the same rows after a portable restore, and after an upgrade by way of 0.6.0 ($LEASEGRID_V6)."""

import asyncio
import os
import sys
import tempfile

import cluster as nodes
from lib import ask, cluster, verdict

NEW, nodes.BIN, FLAGS = nodes.BIN, os.environ["LEASEGRID_V5"], "--memory-mib 256 --row-cache-mib 16 --threads 1"
SCHEMA = """CREATE TABLE expected (prosecdef bool); INSERT INTO expected VALUES (true);
    CREATE VIEW v AS SELECT 1 FROM expected WHERE EXISTS (SELECT FROM pg_namespace LEFT JOIN pg_proc ON false WHERE prosecdef)"""

with tempfile.TemporaryDirectory() as folder:
    with cluster(FLAGS, 6) as c:
        assert (said := asyncio.run(ask(c, 1, SCHEMA))) == [], said
        before = asyncio.run(ask(c, 1, "TABLE v"))
        assert (said := nodes.cli("backup", f"{folder}/b", "--url", c.url(1)))[0] == 0, said
        for nodes.BIN in os.environ["LEASEGRID_V6"], NEW:
            c.stop()
            for node in c.members:
                c.start(node)
            assert not (problems := c.wait_healthy(60)), problems
            assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
        got = {"by 0.6.0": asyncio.run(ask(c, 1, "TABLE v"))}
    with cluster(FLAGS, 6) as c:
        assert (said := nodes.cli("restore", f"{folder}/b", "--highest-token", 0, "--url", c.url(1)))[0] == 0, said
        got["backup"] = asyncio.run(ask(c, 1, "TABLE v"))
sys.exit(verdict(before, got, all(own == before for own in got.values())))
