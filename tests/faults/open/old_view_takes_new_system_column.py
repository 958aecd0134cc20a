"""A view of 0.5.0 ($LEASEGRID_V5) names a table's column in a subquery over pg_proc, which has since gained a column of that
name. It must give the same rows after a portable restore."""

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
    nodes.BIN = NEW
    with cluster(FLAGS, 6) as c:
        assert (said := nodes.cli("restore", f"{folder}/b", "--highest-token", 0, "--url", c.url(1)))[0] == 0, said
        got = asyncio.run(ask(c, 1, "TABLE v"))
sys.exit(verdict(before, got, got == before))
