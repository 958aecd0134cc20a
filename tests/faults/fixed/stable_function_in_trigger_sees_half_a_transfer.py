"""`STABLE` functions in a trigger's `WHEN`, as a trigger's function, or in `EXECUTE`'s arguments each take a snapshot of their own.

Each statement waits after it has read the first account, while a transfer of 10 commits.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, n int);
    INSERT INTO accounts VALUES (1, 50), (2, 50);
    CREATE FUNCTION balance(k int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
        IF k = 2 THEN PERFORM pg_advisory_xact_lock(1); END IF;
        RETURN (SELECT n FROM accounts WHERE id = k);
    END $$;
    CREATE TABLE checked (total int);
    CREATE FUNCTION flag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.total := -1; RETURN NEW; END $$;
    CREATE TRIGGER flag BEFORE INSERT ON checked FOR EACH ROW WHEN (balance(1) + balance(2) <> 100) EXECUTE FUNCTION flag();
    CREATE TABLE summed (total int);
    CREATE FUNCTION add() RETURNS trigger STABLE LANGUAGE plpgsql AS $$
        BEGIN NEW.total := NEW.total + balance(2); RETURN NEW; END $$;
    CREATE TRIGGER add BEFORE INSERT ON summed FOR EACH ROW EXECUTE FUNCTION add();
    PREPARE total(int, int) AS SELECT $1 + $2"""
STATEMENTS = (
    ["SELECT balance(1) + balance(2)"]
    if CONTROL
    else [
        "INSERT INTO checked VALUES (100) RETURNING total",
        "INSERT INTO summed SELECT n FROM accounts WHERE id = 1 RETURNING total",
        "EXECUTE total(balance(1), balance(2))",
    ]
)


def beside_transfer(statement):
    other.execute("UPDATE accounts SET n = 50")
    other.execute("SELECT pg_advisory_lock(1)")
    answer = pool.submit(lambda: db.execute(statement).fetchone()[0])
    while not (answer.done() or other.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()):
        time.sleep(0.05)
    other.execute("UPDATE accounts SET n = n + CASE id WHEN 1 THEN -10 ELSE 10 END")
    other.execute("SELECT pg_advisory_unlock(1)")
    try:
        return answer.result()
    except psycopg.Error as error:
        print("refused:", error.sqlstate)
        return 100


with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
    ThreadPoolExecutor(1) as pool,
):
    db.execute(SETUP)
    got = {statement: beside_transfer(statement) for statement in STATEMENTS}
sys.exit(verdict("100 for each", got, set(got.values()) == {100}))
