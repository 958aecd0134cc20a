"""A publication of inserts must send an INSERT whose transaction has first deleted a row with the same key."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, word text); INSERT INTO t VALUES (1, 'old')")
    db.execute("CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert, delete')")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    if CONTROL:
        db.execute("DELETE FROM t")
    with db.transaction():
        db.execute("DELETE FROM t")
        db.execute("INSERT INTO t VALUES (1, 'new')")
    got = [(operation, row["word"]) for operation, _, row in changes(c.url(1), db)]
expected = [("D", None), ("I", "new")]
sys.exit(verdict(expected, got, got == expected))
