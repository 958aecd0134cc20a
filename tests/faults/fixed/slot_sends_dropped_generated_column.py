"""A slot that is behind must not send a generated column, even once that has been dropped."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED)")
    db.execute("CREATE PUBLICATION p FOR ALL TABLES")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    db.execute("INSERT INTO t VALUES (1)")
    if not os.environ.get("CONTROL"):
        db.execute("ALTER TABLE t DROP twice")
    got = changes(c.url(1), db)
sys.exit(verdict("only the key", got, got == [("I", "t", {"id": "1"})]))
