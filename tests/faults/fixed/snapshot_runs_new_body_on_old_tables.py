"""A migration adds an audit table and a trigger body that uses it. An open snapshot must work, or get 40001."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

BODY = "CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {}; RETURN NEW; END'"

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as app,
):
    db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int)")
    db.execute(BODY.format("PERFORM 1"))
    db.execute("CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()")
    # The trigger is the level.
    level = "READ COMMITTED" if os.environ.get("CONTROL") else "REPEATABLE READ"
    app.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT FROM other")
    db.execute("CREATE TABLE audit (id int); " + BODY.format("INSERT INTO audit VALUES (NEW.id)"))
    try:
        app.execute("INSERT INTO t VALUES (1); COMMIT")
        got = "saved"
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
sys.exit(verdict("saved, or 40001", got, got.startswith(("saved", "40001"))))
