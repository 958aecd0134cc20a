"""A publication that sends no TRUNCATE must not send all rows a second time when an ALTER TABLE copies the table."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE payments (amount int, note text)")
    db.execute(f"CREATE PUBLICATION p FOR TABLE payments WITH (publish = 'insert{', truncate' if CONTROL else ''}')")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    db.execute("INSERT INTO payments VALUES (10, 'a'), (20, 'b')")
    try:
        db.execute("ALTER TABLE payments ALTER amount TYPE bigint")
    except psycopg.Error as refusal:
        print("refused:", refusal)
    got = []
    for operation, _, row in changes(c.url(1), db):
        got = [] if operation == "T" else [*got, row["note"]]
sys.exit(verdict(["a", "b"], got, sorted(got) == ["a", "b"]))
