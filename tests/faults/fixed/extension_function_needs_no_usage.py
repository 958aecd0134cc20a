"""An extension's function that is written with its schema must need USAGE on that.
In the control the role may use the schema."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE SCHEMA shut; CREATE USER ann PASSWORD 'ann';
    CREATE EXTENSION "uuid-ossp" SCHEMA shut; CREATE VIEW ids AS SELECT shut.uuid_generate_v4();
    CREATE TABLE keyed (k uuid DEFAULT shut.uuid_generate_v4()); GRANT ALL ON ids, keyed TO ann"""
QUERIES = [
    "SELECT shut.uuid_generate_v4() IS NOT NULL",
    "CREATE TEMP VIEW v AS SELECT shut.uuid_generate_v4()",
    "CREATE TEMP TABLE t (k uuid DEFAULT shut.uuid_generate_v4())",
]
# What a stored definition calls needs no right.
STORED = ["TABLE ids", "INSERT INTO keyed DEFAULT VALUES"]
EXPECTED = ["ok" if CONTROL else "42501"] * len(QUERIES) + ["ok"] * len(STORED)


def outcome(db, sql):
    try:
        db.execute(sql)
        return "ok"
    except psycopg.Error as error:
        return error.sqlstate


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute(SETUP)
    if CONTROL:
        admin.execute("GRANT USAGE ON SCHEMA shut TO ann")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        got = [outcome(ann, sql) for sql in QUERIES + STORED]
sys.exit(verdict(EXPECTED, got, got == EXPECTED))
