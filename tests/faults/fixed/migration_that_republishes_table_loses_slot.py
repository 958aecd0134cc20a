"""A migration takes a table out of its publication, changes a type, and puts it back. Its slot must go on."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other (id int PRIMARY KEY)")
    db.execute("INSERT INTO t VALUES (1, 1)")
    db.execute("CREATE PUBLICATION p FOR TABLE t, other")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    steps = ["ALTER PUBLICATION p DROP TABLE t", "ALTER TABLE t ALTER n TYPE bigint", "ALTER PUBLICATION p ADD TABLE t"]
    # The trigger is that they are one transaction.
    for script in steps if CONTROL else ["; ".join(steps)]:
        db.execute(script)
    db.execute("INSERT INTO other VALUES (1)")
    try:
        got = changes(c.url(1), db)
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error}"
    print(db.execute("SELECT slot_name, wal_status FROM pg_replication_slots").fetchall())
sys.exit(verdict("the insert into other", got, ("I", "other", {"id": "1"}) in list(got)))
