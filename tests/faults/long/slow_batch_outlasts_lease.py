"""A worker leases its job for the default 3 s, loads 10,000 rows with given keys and a unique column in a driver's batch, and marks the job
done. The load must end within that lease. In the control the column is not unique."""

import os
import sys
import time

import psycopg
from lib import cluster, verdict

UNIQUE = "" if os.environ.get("CONTROL") == "1" else "UNIQUE"

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(
        f"CREATE TABLE jobs (id int PRIMARY KEY, state text); CREATE TABLE users (id int PRIMARY KEY, email text {UNIQUE})"
    )
    db.execute("INSERT INTO jobs VALUES (1, 'new')")
    db.execute("SELECT FROM users")
    db.execute("SELECT lease_acquire('jobs', 1)")
    began, got = time.monotonic(), "ok"
    try:
        with db.transaction():
            db.cursor().executemany("INSERT INTO users VALUES (%s, %s)", [(i, f"u{i:06}") for i in range(10_000)])
            db.execute("UPDATE jobs SET state = 'done' WHERE id = 1")
    except psycopg.Error as error:
        got = error.sqlstate
    print(f"took {time.monotonic() - began:.2f} s")
    sys.exit(verdict("ok", got, got == "ok"))
