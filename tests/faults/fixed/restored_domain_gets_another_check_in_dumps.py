"""An archive with a domain is restored into another cluster, which has a domain of its own. `pg_dump` must then give
each domain its own check. With CONTROL=1 the target's domain is made after the restore."""

import os
import re
import subprocess
import sys
import tempfile

from cluster import cli
from lib import cluster, verdict

FLAGS, CONTROL = "--memory-mib 256 --row-cache-mib 16 --threads 1", os.environ.get("CONTROL")
SAVED = (
    "CREATE DOMAIN weight AS int CHECK (VALUE >= 0); CREATE TABLE parcels (w weight); INSERT INTO parcels SELECT 500"
)
OWN = "CREATE DOMAIN percent AS int CHECK (VALUE <= 100)"


def psql(c, script):
    subprocess.run(["psql", "-Xq", c.url(1), "-c", script], check=True, timeout=60)


with tempfile.TemporaryDirectory() as folder:
    with cluster(FLAGS, 6) as c:
        psql(c, SAVED)
        assert (said := cli("archive", "backup", f"{folder}/a", "--url", c.url(1)))[0] == 0, said
    with cluster(FLAGS, 6) as c:
        psql(c, "" if CONTROL else OWN)
        assert (said := cli("archive", "restore", f"{folder}/a", "--highest-token", 0, "--url", c.url(1)))[0] == 0, said
        psql(c, OWN if CONTROL else "")
        dump = subprocess.run(["pg_dump", c.url(1)], check=True, capture_output=True, text=True).stdout
got = sorted(
    re.findall(r"CONSTRAINT (\w+) CHECK (.*);", re.sub(r"(?i) ?([<>]=) ?", r"\1", dump).replace("VALUE", "value"))
)
expected = [("percent_check", "(value<=100)"), ("weight_check", "(value>=0)")]
sys.exit(verdict(expected, got, got == expected))
