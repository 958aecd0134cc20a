"""An extension's function that is written with its schema must need USAGE on that.
In the control the role may use the schema."""

import os
import sys

import psycopg
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE SCHEMA shut; CREATE USER ann PASSWORD 'ann';
    CREATE EXTENSION "uuid-ossp" SCHEMA shut"""
QUERY = "SELECT shut.uuid_generate_v4() IS NOT NULL"
EXPECTED = True if CONTROL else "42501"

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
