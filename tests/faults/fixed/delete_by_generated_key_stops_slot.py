"""A table without a replica identity must refuse a deletion, also one by key. Otherwise its slots can never
pass that.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE users (email text, id text GENERATED ALWAYS AS (lower(email)) STORED PRIMARY KEY)")
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO users VALUES ('Ann')")
    db.execute("CREATE PUBLICATION p FOR ALL TABLES")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    try:
        db.execute("DELETE FROM users WHERE " + ("email = 'Ann'" if CONTROL else "id = 'ann'"))
        print("the deletion succeeds")
    except psycopg.errors.ObjectNotInPrerequisiteState:
        print("the deletion is refused")
    db.execute("INSERT INTO t VALUES (1)")
    try:
        got = changes(c.url(1), db)[-1]
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error}"
        try:
            db.execute("DROP TABLE users")
        except psycopg.Error as error:
            print(f"nor can the table leave: {error.sqlstate}")
sys.exit(verdict("the later insert", got, got == ("I", "t", {"id": "1"})))
