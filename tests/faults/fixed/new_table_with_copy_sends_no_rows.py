"""Under a publication of all tables, the rows of a new table must be sent, also if its transaction adds a
primary key.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE PUBLICATION p FOR ALL TABLES")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    with db.transaction():
        db.execute(f"CREATE TABLE t (id int {'PRIMARY KEY' if CONTROL else ''}, word text)")
        db.execute("INSERT INTO t VALUES (1, 'one'), (2, 'two')")
        if not CONTROL:
            db.execute("ALTER TABLE t ADD PRIMARY KEY (id)")
    db.execute("INSERT INTO t VALUES (3, 'three')")
    got = []
    for operation, _, row in changes(c.url(1), db):
        got = [] if operation == "T" else [*got, row["word"]]
sys.exit(verdict(["one", "two", "three"], got, got == ["one", "two", "three"]))
