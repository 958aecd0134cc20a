"""Two tables have a check that calls one function of an enum. Each is restored with `--table` into another cluster,
which has a table of its own. The second must take the function that came with the first.

With CONTROL=1 the other cluster is empty, so the enum keeps its number."""

import os
import subprocess
import sys
import tempfile

from cluster import cli
from lib import cluster, verdict

FLAGS, CONTROL = "--memory-mib 256 --row-cache-mib 16 --threads 1", os.environ.get("CONTROL")
SAVED = """CREATE TYPE state AS ENUM ('open', 'shut');
    CREATE FUNCTION is_open(s state) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT s = 'open' $$;
    CREATE TABLE a (s state CHECK (is_open(s))); CREATE TABLE b (s state CHECK (is_open(s)))"""


def psql(c, script):
    subprocess.run(["psql", "-Xq", c.url(1), "-c", script], check=True, timeout=60)


with tempfile.TemporaryDirectory() as folder:
    with cluster(FLAGS, 6) as c:
        psql(c, SAVED)
        assert (said := cli("archive", "backup", f"{folder}/a", "--url", c.url(1)))[0] == 0, said
    with cluster(FLAGS, 6) as c:
        psql(c, "" if CONTROL else "CREATE TABLE other (id int PRIMARY KEY)")
        restore = ["archive", "restore", f"{folder}/a", "--highest-token", 0, "--url", c.url(1), "--table"]
        got = [cli(*restore, table) for table in "ab"]
sys.exit(verdict("both are restored", got, [status for status, _ in got] == [0, 0]))
