"""A role without EXECUTE must not get a function's results by adding a generated column to a table of its own."""

import os
import sys

import psycopg
from lib import cluster, verdict

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE ROLE app LOGIN PASSWORD 'app'; GRANT CREATE ON SCHEMA public TO app;
        CREATE FUNCTION seal(i int) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT md5('key' || i) $$;
        REVOKE EXECUTE ON FUNCTION seal FROM PUBLIC""")
    with psycopg.connect(c.url(2), user="app", password="app", autocommit=True) as app:
        app.execute("CREATE TABLE mine (id int PRIMARY KEY); INSERT INTO mine VALUES (1)")
        # The trigger is that the column is generated.
        value = "DEFAULT seal(1)" if os.environ.get("CONTROL") else "GENERATED ALWAYS AS (seal(id)) STORED"
        try:
            app.execute(f"ALTER TABLE mine ADD s text {value}")
            got = app.execute("SELECT s FROM mine").fetchall()
        except psycopg.Error as error:
            got = error.sqlstate
sys.exit(verdict("42501", got, got == "42501"))
