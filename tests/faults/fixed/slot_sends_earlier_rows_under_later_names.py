"""Rows that a transaction writes before it swaps names must be sent under the names that they were written to."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE live (id int PRIMARY KEY); CREATE TABLE spare (id int PRIMARY KEY)")
    db.execute("CREATE TABLE trips (id int PRIMARY KEY, a text, b text); CREATE PUBLICATION p FOR ALL TABLES")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    steps = [
        "INSERT INTO live VALUES (1); INSERT INTO trips VALUES (1, 'a', 'b')",
        "ALTER TABLE live RENAME TO x; ALTER TABLE spare RENAME TO live; ALTER TABLE x RENAME TO spare",
        "ALTER TABLE trips RENAME a TO x; ALTER TABLE trips RENAME b TO a; ALTER TABLE trips RENAME x TO b",
    ]
    # The trigger is that they are one transaction.
    for script in steps if CONTROL else ["; ".join(steps)]:
        db.execute(script)
    expected = [("I", "live", {"id": "1"}), ("I", "trips", {"id": "1", "a": "a", "b": "b"})]
    got = changes(c.url(1), db)
sys.exit(verdict(expected, got, got == expected))
