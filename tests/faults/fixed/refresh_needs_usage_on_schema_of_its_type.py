"""A role without USAGE on a type's schema refreshes its materialized view, which casts to that type, and makes a table
LIKE one with a column of it. Neither statement names the type, and both pass in PostgreSQL 18.

With CONTROL=1 the role has USAGE on the schema.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

SETUP = """CREATE USER app PASSWORD 'secret'; CREATE SCHEMA kinds; CREATE TYPE kinds.state AS ENUM ('open', 'done');
CREATE TABLE jobs (id int PRIMARY KEY, state kinds.state); GRANT SELECT ON jobs TO app;
CREATE MATERIALIZED VIEW open_jobs AS SELECT id FROM jobs WHERE state = 'open'::kinds.state;
ALTER MATERIALIZED VIEW open_jobs OWNER TO app"""

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    admin = psycopg.connect(c.url(1), autocommit=True)
    admin.execute(SETUP)
    if os.environ.get("CONTROL"):
        admin.execute("GRANT USAGE ON SCHEMA kinds TO app")
    app, errors = psycopg.connect(c.url(1), user="app", password="secret", autocommit=True), []
    for statement in ["REFRESH MATERIALIZED VIEW open_jobs", "CREATE TEMP TABLE staged (LIKE jobs)"]:
        try:
            app.execute(statement)
        except psycopg.Error as error:
            errors.append(f"{statement}: {error}")
    sys.exit(verdict("no errors", errors, not errors))
