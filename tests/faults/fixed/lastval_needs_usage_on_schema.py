"""After a default has drawn from a sequence, `lastval` must not need USAGE on that sequence's schema.
In the control the role may use the schema."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE SCHEMA shut; CREATE USER ann PASSWORD 'ann';
    CREATE SEQUENCE shut.s; CREATE TABLE t (n bigint DEFAULT nextval('shut.s'));
    GRANT USAGE ON shut.s TO ann; GRANT INSERT ON t TO ann"""
QUERY = "SELECT lastval()"
EXPECTED = 1

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute(SETUP)
    if CONTROL:
        admin.execute("GRANT USAGE ON SCHEMA shut TO ann")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        ann.execute("INSERT INTO t DEFAULT VALUES")
        try:
            got = ann.execute(QUERY).fetchone()[0]
        except psycopg.Error as error:
            got = error.sqlstate
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
