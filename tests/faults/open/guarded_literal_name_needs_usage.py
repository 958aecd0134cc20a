"""A function's literal name must need no USAGE on its schema in a branch that is not taken.
In the control the role may use the schema."""

import os
import sys

import psycopg
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE SCHEMA shut; CREATE USER ann PASSWORD 'ann';
    CREATE SEQUENCE shut.s"""
QUERY = "SELECT CASE WHEN has_schema_privilege('shut', 'USAGE') THEN to_regclass('shut.s')::text END"
EXPECTED = "shut.s" if CONTROL else None

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute(SETUP)
    if CONTROL:
        admin.execute("GRANT USAGE ON SCHEMA shut TO ann")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        try:
            got = ann.execute(QUERY).fetchone()[0]
        except psycopg.Error as error:
            got = error.sqlstate
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
