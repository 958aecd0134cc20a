"""A migration moves a function to a new schema. An open snapshot must still read a view that calls it, or get 40001."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as app,
):
    db.execute("CREATE FUNCTION f(i int) RETURNS int LANGUAGE sql AS 'SELECT i + 1'")
    db.execute("CREATE VIEW v AS SELECT f(1); CREATE TABLE other (id int)")
    # The trigger is that the schema is newer than the snapshot.
    if os.environ.get("CONTROL"):
        db.execute("CREATE SCHEMA moved")
    app.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other")
    db.execute("CREATE SCHEMA IF NOT EXISTS moved; ALTER FUNCTION f SET SCHEMA moved")
    try:
        got = app.execute("TABLE v").fetchall()
    except psycopg.Error as error:
        got = "40001" if error.sqlstate == "40001" else f"{error.sqlstate}: {error.diag.message_primary}"
sys.exit(verdict("[(2,)], or 40001", got, got in ([(2,)], "40001")))
