"""In 0.4.0 ($LEASEGRID_V4), a view takes a field of a whole row by its column alias. This release cannot bind it,
so it fails after a restore, as it does after an upgrade.

With CONTROL=1 the aliases are the columns' own names.
"""

import asyncio
import os
import sys
import tempfile

import cluster as nodes
from lib import ask, cluster, verdict

FLAGS, NEW = "--memory-mib 256 --row-cache-mib 16", nodes.BIN
ALIAS = "id" if os.environ.get("CONTROL") else "number"
SETUP = f"""CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
CREATE VIEW v AS SELECT (r).{ALIAS} FROM (SELECT x AS r FROM t x ({ALIAS})) s"""


async def main(backup: str) -> int:
    nodes.BIN = os.environ["LEASEGRID_V4"]
    with cluster(FLAGS, 6) as c:
        assert await ask(c, 1, SETUP) == [] and await ask(c, 1, "SELECT * FROM v") == [["1"]]
        assert (said := nodes.cli("backup", backup, f"--url={c.url(1)}"))[0] == 0, said
    nodes.BIN = NEW
    with cluster(FLAGS, 6) as c:
        print(nodes.cli("restore", backup, f"--url={c.url(1)}", "--highest-token=0")[1])
        got = await ask(c, 1, "SELECT * FROM t, v")
        return verdict([["1", "1"]], got, got == [["1", "1"]])


with tempfile.TemporaryDirectory() as folder:
    sys.exit(asyncio.run(main(f"{folder}/backup")))
