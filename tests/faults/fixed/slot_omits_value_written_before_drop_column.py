"""A transaction inserts a row into a published table, and then drops a column. The slot sends the row without that
column's value, so a subscriber that keeps the column gets NULL. PostgreSQL sends the row as it was written.

With CONTROL=1 the column is dropped in a transaction of its own."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes, in_words

BETWEEN = "COMMIT; BEGIN;" if os.environ.get("CONTROL") == "1" else ""


with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    db.execute("CREATE TABLE orders (id int PRIMARY KEY, note text, amount int)")
    db.execute("CREATE PUBLICATION p FOR TABLE orders")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    expected = ["I 1 fragile 70"]
    try:
        db.execute(
            f"BEGIN; INSERT INTO orders VALUES (1, 'fragile', 70); {BETWEEN} ALTER TABLE orders DROP note; COMMIT"
        )
    except (psycopg.errors.ObjectInUse, psycopg.errors.FeatureNotSupported):
        db.execute("ROLLBACK")
        expected = []  # Refusing it loses nothing.
    got = in_words(changes(c.url(2), db))
sys.exit(verdict(expected, got, got == expected))
