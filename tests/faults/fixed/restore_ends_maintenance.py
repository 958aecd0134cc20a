"""A restore's leap of the clock ends a node's maintenance at once. CONTROL=1 restores nothing."""

import asyncio
import os
import sys
import time

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    where = [f"--url={c.url(1)}", f"{c.root}/backup"]
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")) == []
    assert cli("backup", *where)[0] == 0
    assert asyncio.run(ask(c, 1, "DROP TABLE t")) == []
    assert cli("maintenance", 6, "--dir", c.dir(1))[0] == 0
    if not CONTROL:
        assert cli("restore", *where)[0] == 0
    time.sleep(4)
    notes = c.status(1)["notes"]
    sys.exit(verdict("node 6 is in maintenance for 15 minutes", notes, "maintenance" in str(notes)))
