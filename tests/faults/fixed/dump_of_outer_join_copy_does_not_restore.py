"""pg_dump's script restores a table made by an outer join over a NOT NULL domain. The control joins without padding."""

import os
import subprocess
import sys

import psycopg
from lib import cluster, verdict

JOIN = "JOIN" if os.environ.get("CONTROL") == "1" else "LEFT JOIN"

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE DOMAIN nn AS int NOT NULL; CREATE TABLE s (k int, n nn)")
    db.execute("INSERT INTO s VALUES (1, 1)")
    db.execute(f"CREATE TABLE copied AS SELECT k, n FROM generate_series(1, 2) k {JOIN} s USING (k)")
    before = db.execute("SELECT * FROM copied ORDER BY k").fetchall()
    dump = subprocess.check_output(["pg_dump", c.url(1)])
    db.execute("DROP TABLE s, copied; DROP DOMAIN nn")
    subprocess.run(["psql", "-q", c.url(1)], input=dump, stdout=subprocess.DEVNULL, check=True)
    after = db.execute("SELECT * FROM copied ORDER BY k").fetchall()
sys.exit(verdict(before, after, before == after))
