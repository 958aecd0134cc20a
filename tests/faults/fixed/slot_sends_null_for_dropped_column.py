"""A migration writes, drops a column, and inserts. The slot must not send a NULL that nobody wrote."""

import os
import sys

import psycopg
from lib import cluster, verdict
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


def attempt(db, sql):
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else "done"
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL DEFAULT 7, b int); CREATE PUBLICATION p FOR TABLE t")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    steps = ["INSERT INTO t VALUES (1, 1, 1)", "ALTER TABLE t DROP a", "INSERT INTO t VALUES (2, 2)"]
    # The trigger is that they are one transaction.
    for script in steps if CONTROL else ["; ".join(steps)]:
        attempt(db, script)
    expected, got = {"id": "2", "b": "2"}, changes(c.url(1), db)[-1][2]
sys.exit(verdict(expected, got, got == expected))
