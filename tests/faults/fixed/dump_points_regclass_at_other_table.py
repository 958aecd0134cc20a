"""A `regclass` is stored, its table is renamed, and another takes the name. After a dump is loaded, the value must
still mean the renamed table, or the load must fail. In the control no table takes the name."""

import os
import subprocess
import sys

from lib import cluster, verdict

SETUP = "CREATE TABLE o (); CREATE TABLE r AS SELECT 'o'::regclass a; ALTER TABLE o RENAME TO old"
CHECK = "SELECT relname FROM r JOIN pg_class c ON c.oid = a::oid"


def psql(c, script):
    return subprocess.run(["psql", "-XqAt", c.url(1)], input=script, text=True, capture_output=True)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    psql(c, SETUP)
    if not os.environ.get("CONTROL"):
        psql(c, "CREATE TABLE o ()")
    assert psql(c, CHECK).stdout.strip() == "old"
    dump = subprocess.run(["pg_dump", c.url(1)], text=True, stdout=subprocess.PIPE, check=True).stdout
    psql(c, "DROP TABLE IF EXISTS o, old, r")
    errors = psql(c, dump).stderr
    got = psql(c, CHECK).stdout.strip()
    sys.exit(verdict("old, or an error", (got, errors), got == "old" or not got and "ERROR" in errors))
