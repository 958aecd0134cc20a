"""At READ COMMITTED, a statement and its STABLE functions read at one snapshot, and volatile ones at later ones.

Each statement waits in `pause()` after its first read, while a transfer of 10 commits.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

SETUP = """CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, n int);
    INSERT INTO accounts VALUES (1, 'a', 50), (2, 'b', 50), (3, 'c', 0);
    CREATE FUNCTION pause(n int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(1); RETURN n; END $$;
    CREATE FUNCTION balance(k int) RETURNS int STABLE LANGUAGE sql AS 'SELECT n FROM accounts WHERE id = k';
    CREATE FUNCTION latest(k int) RETURNS int LANGUAGE sql AS 'SELECT n FROM accounts WHERE id = k';
    CREATE FUNCTION total(rest text) RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE a int; b int; BEGIN
        SELECT n INTO a FROM accounts WHERE id = 1;
        PERFORM pg_advisory_xact_lock(1);
        EXECUTE rest INTO b;
        RETURN a + b;
    END $$"""
EXPECTED = {
    "SELECT total('SELECT n FROM accounts WHERE id = 2')": 100,
    "SELECT total('SELECT n FROM accounts WHERE name = ''b''')": 100,
    "SELECT total('SELECT sum(n) FROM accounts WHERE id > 1')": 100,
    "SELECT total('SELECT sum(x.n) FROM accounts x JOIN accounts y ON x.id = y.id + 1')": 100,
    "SELECT total('SELECT balance(2)')": 100,
    "SELECT total('SELECT latest(2)')": 110,
    "SELECT balance(1) + balance(pause(2))": 100,
    "SELECT n + balance(pause(id + 1)) FROM accounts WHERE id = 1": 100,
    "SELECT sum(balance(CASE id WHEN 2 THEN pause(id) ELSE id END)) FROM accounts": 100,
    "UPDATE accounts SET n = balance(1) + balance(pause(2)) WHERE id = 3 RETURNING n": 100,
    # The write is to the latest row, which has 60.
    "UPDATE accounts SET n = n + balance(1) WHERE id = pause(2) RETURNING n": 110,
}


def beside_transfer(statement):
    writer.execute("UPDATE accounts SET n = CASE id WHEN 3 THEN 0 ELSE 50 END")
    writer.execute("SELECT pg_advisory_lock(1)")
    answer = pool.submit(lambda: reader.execute(statement).fetchone()[0])
    while not (answer.done() or writer.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()):
        time.sleep(0.01)
    writer.execute("UPDATE accounts SET n = n + CASE id WHEN 1 THEN -10 ELSE 10 END WHERE id IN (1, 2)")
    writer.execute("SELECT pg_advisory_unlock(1)")
    return answer.result()


def answer_to(statement):
    """A change of owner may end a snapshot, and a statement that has taken an advisory lock cannot start again."""
    for _ in range(3):
        try:
            return beside_transfer(statement)
        except psycopg.Error as error:
            if error.sqlstate not in ("40001", "72000"):
                raise
            writer.execute("SELECT pg_advisory_unlock_all()")
            print(statement, error)
    return None


with (
    shared_cluster() as c,
    psycopg.connect(c.url(1), autocommit=True) as writer,
    psycopg.connect(c.url(1), autocommit=True) as reader,
    ThreadPoolExecutor(1) as pool,
):
    writer.execute(SETUP)
    got = {statement: answer_to(statement) for statement in EXPECTED}
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
