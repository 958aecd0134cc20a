"""A driver's batch inserts children, and waits behind a transaction that brings their parent and a rule
which they break."""

import sys
from threading import Timer

import psycopg
from lib import verdict
from shared import shared_cluster

MADE = """DROP TABLE IF EXISTS p, c; CREATE TABLE p (id int PRIMARY KEY);
CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p, note text)"""
RULES = {"CREATE UNIQUE INDEX ON c (p)": "23505", "ALTER TABLE c ALTER note SET NOT NULL": "23502"}

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    writer, other, got = *(psycopg.connect(c.url(node), autocommit=True) for node in (1, 2)), {}
    for rule in RULES:
        other.execute(MADE)
        other.execute(f"BEGIN; {rule}; INSERT INTO p VALUES (2)")
        writer.execute("BEGIN")
        (commit := Timer(1, other.execute, ["COMMIT"])).start()
        try:
            writer.cursor().executemany("INSERT INTO c (id, p) VALUES (%s, %s)", [(1, 2), (2, 2), (3, 2)])
        except psycopg.Error as error:
            got[rule] = error.sqlstate
        commit.join()
        writer.execute("ROLLBACK")
    sys.exit(verdict(RULES, got, got == RULES))
