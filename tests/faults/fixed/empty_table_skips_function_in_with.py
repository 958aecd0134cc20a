"""A write is joined to a WITH query that calls a function. PostgreSQL calls that even if the table is empty."""

import os
import sys

import psycopg
from lib import cluster, verdict

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE TABLE queue (id int PRIMARY KEY); CREATE TABLE runs (n int);
        CREATE FUNCTION note_run() RETURNS int LANGUAGE sql AS 'INSERT INTO runs VALUES (1) RETURNING n'""")
    # The trigger is that the table is empty.
    if os.environ.get("CONTROL"):
        db.execute("INSERT INTO queue VALUES (1)")
    db.execute("WITH run AS (SELECT note_run()) DELETE FROM queue USING run")
    got = db.execute("SELECT count(*) FROM runs").fetchone()[0]
sys.exit(verdict(1, got, got == 1))
