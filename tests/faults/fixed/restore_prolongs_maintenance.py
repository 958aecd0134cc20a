"""A node is put in maintenance for 15 s, and a backup is restored. The spell must still end on time. CONTROL=1
restores nothing."""

import asyncio
import os
import sys
import time

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
    where = [f"--url={c.url(1)}", f"{c.root}/backup"]
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")) == []
    assert cli("backup", *where)[0] == 0
    assert asyncio.run(ask(c, 1, "DROP TABLE t")) == []
    assert cli("maintenance", 8, "--for=15s", "--dir", c.dir(1))[0] == 0
    if not CONTROL:
        assert cli("restore", *where)[0] == 0
    time.sleep(25)
    notes = [note for note in c.status(1)["notes"] if "maintenance" in note]
    sys.exit(verdict("no maintenance", notes, not notes))
