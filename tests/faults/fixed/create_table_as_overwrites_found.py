"""CREATE TABLE AS must leave FOUND as the statement before it set it."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "(LIKE accounts)" if CONTROL else "AS SELECT * FROM accounts"
# As PostgreSQL 18 answers.
EXPECTED = [["not enough"]]


def run(db, sql):
    try:
        return db.execute(sql)
    except psycopg.errors.FeatureNotSupported as error:
        print("refused, which is no wrong answer:", error)
        sys.exit(int(CONTROL))


def answer(db, sql):
    try:
        rows = run(db, sql)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return [" ".join(map(str, row)) for row in rows] if rows.description else "done"


got = []
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    run(db, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    run(db, "INSERT INTO accounts VALUES (1, 10)")
    run(
        db,
        f"""CREATE FUNCTION withdraw(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance - n WHERE id = 1 AND balance >= n;
        CREATE TEMP TABLE balances {V1};
        IF FOUND THEN RETURN 'withdrawn'; END IF;
        RETURN 'not enough'; END $$ """,
    )
    got.append(answer(db, "SELECT withdraw(500)"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
