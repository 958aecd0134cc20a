"""A volatile PL/pgSQL function in SET must see the statement's earlier rows, also if it reads them through a STABLE one."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
V1 = "PERFORM 1;" if CONTROL else ""
# As PostgreSQL 18 answers.
EXPECTED = [["100", "101", "102", "103"]]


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
    run(db, "CREATE TABLE invoices (id int PRIMARY KEY, number int)")
    run(db, "INSERT INTO invoices VALUES (1, 100), (2, NULL), (3, NULL), (4, NULL)")
    run(db, "CREATE FUNCTION last_number() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(number) FROM invoices'")
    run(
        db,
        f"""CREATE FUNCTION next_number() RETURNS int VOLATILE LANGUAGE plpgsql AS $$
        BEGIN {V1} RETURN last_number() + 1; END $$ """,
    )
    run(db, "UPDATE invoices SET number = next_number() WHERE number IS NULL")
    got.append(answer(db, "SELECT number FROM invoices ORDER BY number"))
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
