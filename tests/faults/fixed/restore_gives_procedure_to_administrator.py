"""Bob owns a SECURITY DEFINER procedure with an OUT parameter, and the administrator an overload that takes two inputs.
A portable restore must leave each its owner and its rights, or Bob's runs as a superuser.
With CONTROL=1 the overload has another name."""

import os
import subprocess
import sys
import tempfile

from cluster import cli
from lib import cluster, verdict

FLAGS, CONTROL = "--memory-mib 256 --row-cache-mib 16 --threads 1", os.environ.get("CONTROL")
OTHER = "other" if CONTROL else "tally"
SETUP = f"""CREATE ROLE bob; GRANT CREATE ON SCHEMA public TO bob;
SET ROLE bob;
CREATE PROCEDURE tally(day int, OUT who text) LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user::text';
RESET ROLE;
CREATE PROCEDURE {OTHER}(day int, hub text) LANGUAGE sql AS 'SELECT 1';"""
PROBE = (
    "SELECT proname, pronargs, proowner::regrole, proacl FROM pg_proc WHERE proname IN ('tally', 'other') ORDER BY 2;"
)


def psql(c, script):
    done = subprocess.run(["psql", "-XAtq", c.url(1)], input=script, text=True, capture_output=True, timeout=60)
    return (done.stdout + done.stderr).strip()


with tempfile.TemporaryDirectory() as folder:
    with cluster(FLAGS, 6) as c:
        print("setup:", psql(c, SETUP) or "done")
        before = psql(c, PROBE)
        assert (said := cli("backup", f"{folder}/b", "--url", c.url(1)))[0] == 0, said
    with cluster(FLAGS, 6) as c:
        print(*(said := cli("restore", f"{folder}/b", "--highest-token", 0, "--url", c.url(1))))
        got = said[0], psql(c, PROBE)
sys.exit(verdict((0, before), got, got == (0, before)))
