"""A purge that turns deletions off in its publication, and on again, must be refused with 55006 or not be sent."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE PUBLICATION p FOR TABLE t")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    off, on = (f"ALTER PUBLICATION p SET (publish = '{own}')" for own in ["insert", "insert, update, delete, truncate"])
    if CONTROL:
        off, on = "ALTER PUBLICATION p DROP TABLE t", "ALTER PUBLICATION p ADD TABLE t"
    try:
        db.execute(f"{off}; DELETE FROM t; {on}")
    except psycopg.errors.ObjectInUse as refusal:
        print("refused:", refusal)
    got = changes(c.url(1), db)
sys.exit(verdict("no deletion", got, not got))
