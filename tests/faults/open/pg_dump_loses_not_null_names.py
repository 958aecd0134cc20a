"""A dump must keep the name of a `NOT NULL` constraint, as PostgreSQL 18's does. The control names a check."""

import os
import subprocess
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

RULE = "CHECK (n IS NOT NULL)" if os.environ.get("CONTROL") == "1" else "NOT NULL"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"CREATE TABLE t (n int CONSTRAINT required {RULE})")
    dump = subprocess.run(["pg_dump", "-s", c.url(1)], text=True, stdout=subprocess.PIPE, check=True).stdout
    got = dump.split("CREATE TABLE")[1].split(";")[0]
    sys.exit(verdict("CONSTRAINT required", got, "CONSTRAINT required" in got))
