"""A relation's name that is computed from a row needs no USAGE on its schema. In the control it reads no row."""

import os
import sys

import psycopg
from lib import cluster, verdict

NAME = "'shut.' || 't'" if os.environ.get("CONTROL") == "1" else "name"

with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute("CREATE SCHEMA shut; CREATE TABLE shut.t (n int); CREATE USER ann PASSWORD 'ann'")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        try:
            got = ann.execute(f"SELECT to_regclass({NAME}) FROM (VALUES ('shut.t')) given (name)").fetchall()
        except psycopg.Error as error:
            got = error.sqlstate
sys.exit(verdict("42501", got, got == "42501"))
