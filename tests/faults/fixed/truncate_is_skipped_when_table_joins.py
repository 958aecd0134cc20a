"""A table's changes begin with the commit by which it joins, so a TRUNCATE after the joining must be sent."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    with db.transaction():
        db.execute("ALTER PUBLICATION p ADD TABLE t")
        db.execute("DELETE FROM t" if CONTROL else "TRUNCATE t")
        db.execute("INSERT INTO t VALUES (2)")
    got = ["1"]
    for operation, _, row in changes(c.url(1), db):
        got = [] if operation in "TD" else [*got, row["id"]]
sys.exit(verdict("a copy with the rows ['2']", got, got == ["2"]))
