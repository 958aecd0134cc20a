"""A backup whose URL names the database postgres succeeds, but neither saves nor reads the note of the cluster's first
backup, which keeps tokens from falling after restores. CONTROL=1 names the database leasegrid."""

import os
import sys

from cluster import cli
from lib import cluster, verdict

DATABASE = "leasegrid" if os.environ.get("CONTROL") == "1" else "postgres"

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    status, said = cli("backup", f"{c.root}/backup", "--url", c.url(1).removesuffix("leasegrid") + DATABASE)
    sys.exit(verdict("a backup that keeps tokens rising", said, status == 0 and "Tokens may fall" not in said))
