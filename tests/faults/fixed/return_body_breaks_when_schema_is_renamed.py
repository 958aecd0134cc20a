"""A function of the form RETURN value must go on working when its schema is renamed, as it did in 0.6.0."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


def attempt(db, sql):
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else "done"
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE SCHEMA app; SET search_path = app, app2")
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    # The trigger is this form of body.
    body = "AS 'SELECT count(*) FROM t'" if CONTROL else "RETURN (SELECT count(*) FROM t)"
    db.execute(f"CREATE FUNCTION total() RETURNS bigint LANGUAGE sql {body}")
    db.execute("ALTER SCHEMA app RENAME TO app2")
    got = [attempt(db, "SELECT total()")]
    # Another schema takes the old name.
    db.execute("CREATE SCHEMA app; CREATE TABLE app.t (id int PRIMARY KEY); SET search_path = app2")
    got.append(attempt(db, "SELECT total()"))
    expected = [[(1,)]] * 2
sys.exit(verdict(expected, got, got == expected))
