"""A role copies its table with LIKE .. INCLUDING DEFAULTS. A stored default casts to a type in a schema that it has
no USAGE on. It writes no name of that schema, so this must work, as in PostgreSQL. The control grants USAGE."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

SETUP = """CREATE ROLE app LOGIN PASSWORD 'secret'; GRANT ALL ON SCHEMA public TO app;
CREATE SCHEMA types; CREATE TYPE types.state AS ENUM ('new');
CREATE TABLE t (id int, state types.state DEFAULT 'new'::types.state); ALTER TABLE t OWNER TO app"""

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    admin = psycopg.connect(c.url(1), autocommit=True)
    admin.execute(SETUP)
    if os.environ.get("CONTROL") == "1":
        admin.execute("GRANT USAGE ON SCHEMA types TO app")
    app = psycopg.connect(c.url(1), user="app", password="secret", autocommit=True)
    try:
        app.execute("CREATE TEMP TABLE staging (LIKE t INCLUDING DEFAULTS)")
        got = app.execute("INSERT INTO staging VALUES (1) RETURNING state").fetchall()
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error}"
    sys.exit(verdict([("new",)], got, got == [("new",)]))
