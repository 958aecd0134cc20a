"""A transaction updates a table without a primary key, and then publishes it. It must be refused, or the slot go on."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE events (n int); CREATE TABLE other (id int PRIMARY KEY)")
    db.execute("INSERT INTO events VALUES (1)")
    db.execute("CREATE PUBLICATION p FOR TABLE other")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    steps = ["UPDATE events SET n = 2", "ALTER PUBLICATION p ADD TABLE events"]
    # The trigger is that they are one transaction.
    try:
        for script in steps if CONTROL else ["; ".join(steps)]:
            db.execute(script)
    except psycopg.OperationalError as refusal:
        print("refused:", refusal)
    db.execute("INSERT INTO other VALUES (1)")
    try:
        got = changes(c.url(1), db)
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error}"
        try:
            db.execute("ALTER PUBLICATION p DROP TABLE events")
        except psycopg.Error as refusal:
            print("following the error's advice:", refusal)
    print(db.execute("SELECT slot_name, wal_status FROM pg_replication_slots").fetchall())
sys.exit(verdict("the insert into other", got, ("I", "other", {"id": "1"}) in list(got)))
