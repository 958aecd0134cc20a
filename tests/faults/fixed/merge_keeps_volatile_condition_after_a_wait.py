"""A MERGE waits for a row. Its volatile condition must then be asked again, as an UPDATE's is."""

import os
import sys
import threading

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
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)")
    db.execute("CREATE FUNCTION balance(i int) RETURNS int LANGUAGE sql AS 'SELECT n FROM t WHERE id = i'")
    merge = (
        "MERGE INTO t USING (VALUES (1)) v (i) ON id = i WHEN MATCHED AND balance(id) >= 10 THEN UPDATE SET n = n - 10"
    )
    # The trigger is that it is a MERGE.
    spend = "UPDATE t SET n = n - 10 WHERE id = 1 AND balance(id) >= 10" if CONTROL else merge
    with psycopg.connect(c.url(2)) as other:
        other.execute(spend)
        timer = threading.Timer(1, other.commit)
        timer.start()
        print(attempt(db, spend))
        timer.join()
    expected, got = [(0,)], attempt(db, "SELECT n FROM t")
sys.exit(verdict(expected, got, got == expected))
