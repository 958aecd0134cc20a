"""A migration of one tenant's table must not fail a write to another's, which only has the same columns."""

import os
import sys
import threading

import psycopg
from lib import verdict
from shared import shared_cluster

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
):
    # The trigger is that the columns are the same.
    column = "m" if os.environ.get("CONTROL") else "n"
    db.execute(f"""
        CREATE SCHEMA tenant; CREATE TABLE tenant.t (id int PRIMARY KEY, {column} int);
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); CREATE TABLE audit (row_now jsonb);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN PERFORM pg_sleep(3); INSERT INTO audit VALUES (to_jsonb(NEW)); RETURN NULL; END';
        CREATE TRIGGER f AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()""")
    timer = threading.Timer(0.5, other.execute, ["ALTER TABLE tenant.t ADD note text"])
    db.execute("BEGIN; SELECT 1")
    timer.start()
    try:
        got = db.execute("UPDATE t SET n = n + 1").statusmessage
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
    timer.join()
sys.exit(verdict("UPDATE 1", got, got == "UPDATE 1"))
