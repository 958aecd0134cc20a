"""All nodes start with a `barred.toml` that names three voters, which the map does not call removed. Only the map
decides that, so the cluster must start. In the control it names nobody."""

import os
import sys
from pathlib import Path

from lib import cluster, verdict

with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    voters = [node["id"] for node in c.status(1)["nodes"] if node["voter"]]
    barred = [] if os.environ.get("CONTROL") == "1" else voters[:3]
    c.kill(*c.members)
    for node in c.members:
        Path(c.dir(node), "barred.toml").write_text(f"nodes = {barred}\n")
        c.start(node)
    problems = c.wait_healthy(30)
    sys.exit(verdict("a healthy cluster", problems, problems is None))
