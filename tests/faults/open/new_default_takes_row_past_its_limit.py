"""ADD COLUMN with a default takes a row past 16 MiB without an error. That row then takes no update, and no dump loads."""

import os
import subprocess
import sys

from lib import cluster, verdict

SHORT_BY = 10_000 if os.environ.get("CONTROL") == "1" else 100


def psql(c, script):
    run = subprocess.run(["psql", "-XqAt", c.url(1)], input=script, text=True, capture_output=True)
    return (run.stdout + run.stderr).strip()[:200]


with cluster("--memory-mib 1024 --row-cache-mib 16", 6) as c:
    psql(c, "CREATE TABLE t (id int PRIMARY KEY, body text, n int)")
    assert not psql(c, f"INSERT INTO t VALUES (1, repeat('x', {(16 << 20) - SHORT_BY}), 0), (2, 'x', 0)")
    altered = psql(c, "ALTER TABLE t ADD COLUMN note text DEFAULT repeat('y', 200)")
    updated = psql(c, "UPDATE t SET n = 1")
    dump = subprocess.run(["pg_dump", c.url(1)], text=True, stdout=subprocess.PIPE, check=True).stdout
    psql(c, "DROP TABLE t")
    loaded, rows = psql(c, dump), psql(c, "SELECT count(*) FROM t")
    got = f"ALTER: {altered or 'done'}; UPDATE: {updated or 'done'}; dump: {loaded or 'loaded'}; {rows} rows"
    sys.exit(
        verdict(
            "whether or not the column is added, both rows are updated and come back", got, not updated and rows == "2"
        )
    )
