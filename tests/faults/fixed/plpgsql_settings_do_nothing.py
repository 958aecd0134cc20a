"""The settings of PL/pgSQL are taken for an application's own, so they are accepted and have no effect.

A function that asks for an error on a second row charges the first of two accounts instead. A refusal with 0A000 would do too.
"""

import os
import sys

import psycopg
from lib import cluster, verdict

SETTING, INTO = (
    ("", "INTO STRICT") if os.environ.get("CONTROL") else ("SET plpgsql.extra_errors = 'too_many_rows'", "INTO")
)

with cluster("--memory-mib 256 --row-cache-mib 16", nodes=6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE accounts (id int PRIMARY KEY, holder text, owed int);
        INSERT INTO accounts VALUES (1, 'acme', 0), (2, 'acme', 0)""")
    try:
        db.execute(f"""CREATE FUNCTION charge(who text) RETURNS void LANGUAGE plpgsql {SETTING} AS $$
            DECLARE account int;
            BEGIN
                SELECT id {INTO} account FROM accounts WHERE holder = who;
                UPDATE accounts SET owed = owed + 100 WHERE id = account;
            END $$""")
        db.execute("SELECT charge('acme')")
        outcome = "no error"
    except psycopg.Error as error:
        outcome = error.sqlstate
    got = outcome, db.execute("SELECT sum(owed) FROM accounts").fetchone()[0]
sys.exit(verdict("P0003, and 0 owed", got, got in [("P0003", 0), ("0A000", 0)]))
