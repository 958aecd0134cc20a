"""Two writes of one statement reach the same row. An AFTER trigger that only reads must not fail that."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the volatility.
    volatility = "VOLATILE" if os.environ.get("CONTROL") else "STABLE"
    db.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 2);
        CREATE FUNCTION f() RETURNS trigger {volatility} LANGUAGE plpgsql AS 'BEGIN ASSERT NEW.n < 9; RETURN NULL; END';
        CREATE TRIGGER f AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()""")
    try:
        db.execute("WITH reset AS (UPDATE t SET n = 5 WHERE id = 1 RETURNING id) UPDATE t SET n = n + 1")
        got = db.execute("SELECT n FROM t WHERE id = 2").fetchall()
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
sys.exit(verdict([(3,)], got, got == [(3,)]))
