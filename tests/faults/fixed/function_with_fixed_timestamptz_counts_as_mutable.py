"""An immutable function has a timestamptz constant that every session reads alike. 0.6.0 let it be indexed."""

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
    db.execute("CREATE TABLE t (id int PRIMARY KEY, ends timestamptz)")
    # The trigger is the constant.
    value = "x" if CONTROL else "coalesce(x, 'infinity')"
    db.execute(f"CREATE FUNCTION e(x timestamptz) RETURNS timestamptz LANGUAGE sql IMMUTABLE AS $$SELECT {value}$$")
    statements = ["CREATE INDEX ON t (e(ends))", "ALTER TABLE t ADD u timestamptz GENERATED ALWAYS AS (e(ends)) STORED"]
    expected, got = ["done"] * 2, [attempt(db, statement) for statement in statements]
sys.exit(verdict(expected, got, got == expected))
