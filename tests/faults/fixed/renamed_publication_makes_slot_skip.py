"""A slot must not skip changes when another publication of the same table takes the name of its own."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)")
    db.execute("CREATE PUBLICATION p FOR TABLE t")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    db.execute("INSERT INTO t VALUES (1)")
    try:
        if not CONTROL:
            db.execute("ALTER PUBLICATION p RENAME TO former; CREATE PUBLICATION p FOR ALL TABLES")
    except psycopg.errors.ObjectInUse as refusal:
        print("refused:", refusal)
    db.execute("INSERT INTO t VALUES (2)")
    try:
        got = [row["id"] for _, _, row in changes(c.url(1), db)]
    except psycopg.Error as error:
        got = error.sqlstate
sys.exit(verdict("['1', '2'], or 72000", got, got in (["1", "2"], "72000")))
