"""A STABLE function must read at one snapshot, also at READ COMMITTED. The control is at REPEATABLE READ."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

LEVEL = "REPEATABLE READ" if os.environ.get("CONTROL") == "1" else "READ COMMITTED"
SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 50), (2, 50);
    CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE first int; BEGIN
        SELECT n INTO first FROM accounts WHERE id = 1;
        PERFORM pg_advisory_xact_lock(1);
        RETURN first + (SELECT n FROM accounts WHERE id = 2);
    END $$"""

with (
    shared_cluster() as c,
    psycopg.connect(c.url(1), autocommit=True) as writer,
    psycopg.connect(c.url(1), autocommit=True) as reader,
    ThreadPoolExecutor(1) as pool,
):
    writer.execute(SETUP)
    writer.execute("SELECT pg_advisory_lock(1)")
    reader.execute(f"BEGIN ISOLATION LEVEL {LEVEL}")
    total = pool.submit(lambda: reader.execute("SELECT total()").fetchone()[0])
    while not (total.done() or writer.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()):
        pass
    writer.execute("UPDATE accounts SET n = n + CASE id WHEN 1 THEN -10 ELSE 10 END")
    writer.execute("SELECT pg_advisory_unlock(1)")
    got = total.result()
sys.exit(verdict(100, got, got == 100))
