"""All nodes are stopped, given new secrets, and started. The data must still be there.

In the control only the password and the clients' certificate are new."""

import asyncio
import os
import shutil
import sys
from pathlib import Path

from cluster import cli
from lib import ask, cluster, verdict

with cluster() as c:
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)", 120)) == []
    c.stop()
    assert cli("init", "--hosts", "127.0.0.1", "--dir", f"{c.root}/new")[0] == 0
    for name in ["password", "server.crt", "server.key"] + ["cluster.pem"] * (not os.environ.get("CONTROL")):
        shutil.copy(f"{c.root}/new/{name}", c.secrets)
    c.password = Path(c.secrets, "password").read_text().strip()
    for i in c.members:
        c.start(i)
    problems = c.wait_healthy(120)
    got = c.exits or problems or asyncio.run(ask(c, 1, "SELECT k FROM t", 120))
sys.exit(verdict([["1"]], got, got == [["1"]]))
