"""A view reads a function that returns a table's rows. That table's columns must still be renamable."""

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
    db.execute("CREATE TABLE t (id int PRIMARY KEY, a text); INSERT INTO t VALUES (1, 'x')")
    db.execute("CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql STABLE AS 'SELECT * FROM t'")
    # The trigger is that it reads the table through the function.
    db.execute(f"CREATE VIEW v AS SELECT * FROM {'t' if CONTROL else 'f()'}")
    expected = ["done", [(1, "x")]]
    got = [attempt(db, "ALTER TABLE t RENAME a TO b"), attempt(db, "SELECT * FROM v")]
sys.exit(verdict(expected, got, got == expected))
