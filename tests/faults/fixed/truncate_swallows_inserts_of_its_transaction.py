"""A publication of inserts must send the rows that a transaction inserts before it truncates their table."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes, in_words

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE staging (id int PRIMARY KEY, event text)")
    db.execute("CREATE PUBLICATION p FOR TABLE staging WITH (publish = 'insert')")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    expected = ["I 1 paid", "I 2 shipped"]
    try:
        with db.transaction():
            db.execute("INSERT INTO staging VALUES (1, 'paid'), (2, 'shipped')")
            db.execute("DELETE FROM staging" if CONTROL else "TRUNCATE staging")
    except (psycopg.errors.ObjectInUse, psycopg.errors.FeatureNotSupported):
        expected = []  # Refusing it loses nothing.
    got = in_words(changes(c.url(2), db))
sys.exit(verdict(expected, got, got == expected))
