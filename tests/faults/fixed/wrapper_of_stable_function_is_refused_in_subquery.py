"""A function with no declared volatility calls a stable one. Subqueries, outer joins and RETURNING took it in
0.6.0. Now only a statement that changes nothing does."""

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
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    db.execute("CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(id) FROM t'")
    # The trigger is that it is volatile, which is the default.
    trait = "STABLE" if CONTROL else ""
    db.execute(f"CREATE FUNCTION gross(x int) RETURNS int LANGUAGE sql {trait} AS 'SELECT x * rate()'")
    queries = [
        "SELECT id FROM t WHERE id IN (SELECT gross(id) FROM t)",
        "SELECT id FROM t WHERE EXISTS (SELECT FROM t u WHERE gross(u.id) = t.id)",
        "SELECT u.id FROM t LEFT JOIN t u ON gross(t.id) = u.id WHERE t.id = 1",
        "UPDATE t SET id = id WHERE id = 1 RETURNING gross(id)",
    ]
    expected, got = [[(2,)]] * 4, [attempt(db, query) for query in queries]
sys.exit(verdict(expected, got, got == expected))
