"""At READ COMMITTED an UPDATE that waited must test its row again, also by a function. The control calls none."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONDITION = "n < 10" if os.environ.get("CONTROL") == "1" else "noted(n)"
SETUP = """CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE log (id int);
    CREATE FUNCTION noted(n int) RETURNS bool LANGUAGE sql AS 'INSERT INTO log VALUES (n) RETURNING true'"""


def update(db):
    try:
        return db.execute(f"UPDATE t SET n = n + 1 WHERE id = 1 AND {CONDITION} RETURNING n").fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


with (
    shared_cluster() as c,
    psycopg.connect(c.url(1), autocommit=True) as first,
    psycopg.connect(c.url(1), autocommit=True) as second,
    ThreadPoolExecutor(1) as pool,
):
    first.execute(SETUP)
    first.execute("BEGIN; UPDATE t SET n = 1 WHERE id = 1")
    second.execute("BEGIN; INSERT INTO log VALUES (0)")
    waiter = pool.submit(update, second)
    while not (waiter.done() or first.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()):
        pass
    first.execute("COMMIT")
    got = waiter.result()
sys.exit(verdict(2, got, got == 2))
