"""A deletion that no publication sent at its commit must not be sent because the table joins another one later."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    db.execute("CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert'); CREATE PUBLICATION q")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    db.execute("INSERT INTO t VALUES (1)")
    db.execute("DELETE FROM t")
    db.execute("TRUNCATE t")
    try:
        if not CONTROL:
            db.execute("ALTER PUBLICATION q ADD TABLE t")
    except psycopg.errors.ObjectInUse as refusal:
        print("refused:", refusal)
    got = [operation for operation, _, _ in changes(c.url(1), db, "p,q")]
sys.exit(verdict(["I"], got, got == ["I"]))
