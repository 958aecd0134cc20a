"""`pg_dump` makes a table with `require_lease` before it copies the rows, which that option then refuses."""

import subprocess
import sys

from lib import cluster, verdict


def psql(c, script):
    return subprocess.run(["psql", "-XqAt", c.url(1)], input=script, text=True, stdout=subprocess.PIPE).stdout.strip()


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    psql(c, "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 150000)")
    psql(c, "CREATE TABLE keyless AS SELECT 1 AS id")
    psql(c, "ALTER TABLE t SET (require_lease = true); ALTER TABLE keyless SET (require_lease = true)")
    dump = subprocess.run(["pg_dump", c.url(1)], text=True, stdout=subprocess.PIPE, check=True).stdout
    psql(c, "DROP TABLE t, keyless")
    psql(c, dump + "INSERT INTO public.t VALUES (0)")
    psql(c, "INSERT INTO t VALUES (-1); INSERT INTO keyless VALUES (2); UPDATE keyless SET id = 7")
    psql(c, "INSERT INTO keyless SELECT generate_series(1, 150000); COPY keyless FROM STDIN;\n" + "1\n" * 900000)
    got = psql(c, "SELECT count(*), (SELECT sum(id) FROM keyless) FROM t")
    sys.exit(verdict("all rows, and no later write without a lease", got, got == "150000|1"))
