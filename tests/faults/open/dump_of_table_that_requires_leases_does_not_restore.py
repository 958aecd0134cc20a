"""`pg_dump` makes a table with `require_lease` before it copies the rows, which that option then refuses."""

import subprocess
import sys

from lib import cluster, verdict


def psql(c, script):
    return subprocess.run(["psql", "-XqAt", c.url(1)], input=script, text=True, stdout=subprocess.PIPE).stdout.strip()


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    psql(c, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t SET (require_lease = true)")
    dump = subprocess.run(["pg_dump", c.url(1)], text=True, stdout=subprocess.PIPE, check=True).stdout
    psql(c, "DROP TABLE t")
    psql(c, dump)
    sys.exit(verdict("1", got := psql(c, "SELECT id FROM t"), got == "1"))
