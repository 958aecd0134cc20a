"""A transaction that truncates a table, fills it and changes its publication must be sent, or refused with 55006."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    db.execute("INSERT INTO t VALUES (1)")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    try:
        with db.transaction():
            db.execute("DELETE FROM t" if CONTROL else "TRUNCATE t")
            db.execute("INSERT INTO t VALUES (2)")
            db.execute("ALTER PUBLICATION p DROP TABLE t")
    except psycopg.errors.ObjectInUse as refusal:
        print("refused:", refusal)
    expected, got = [str(id) for (id,) in db.execute("SELECT id FROM t")], ["1"]
    for operation, _, row in changes(c.url(1), db):
        got = [] if operation in "TD" else [*got, row["id"]]
sys.exit(verdict(f"a copy with the rows {expected}", got, got == expected))
