"""A PL/pgSQL variable wins over a column of its name. pg_typeof must give the variable's type."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    name = "other" if CONTROL else "amount"
    db.execute(f"""
        CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TABLE t (amount positive); INSERT INTO t VALUES (1);
        CREATE FUNCTION kind({name} text) RETURNS text LANGUAGE plpgsql AS $$
        #variable_conflict use_variable
        BEGIN RETURN (SELECT pg_typeof({name})::text FROM t); END $$""")
    [got] = db.execute("SELECT kind('a')").fetchone()
sys.exit(verdict("text", got, got == "text"))
