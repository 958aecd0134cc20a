"""Under a publication of all tables, a transaction makes a table without a key and deletes a row. Slots must
get past it.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    try:
        with db.transaction():
            db.execute("CREATE TABLE report AS SELECT generate_series(1, 110000) AS n")
            db.execute(f"DELETE FROM report WHERE n = {0 if CONTROL else 7}")
    except psycopg.errors.ObjectNotInPrerequisiteState:
        print("the deletion is refused")
    db.execute("INSERT INTO t VALUES (1)")
    try:
        got = changes(c.url(1), db)[-1]
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error}"
        try:
            db.execute("DROP TABLE report")
        except psycopg.Error as error:
            print(f"nor can the table leave: {error.sqlstate}")
sys.exit(verdict("the later insert", got, got == ("I", "t", {"id": "1"})))
