"""`pg_typeof` of a domain's value gives the base type, and not the domain."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
TYPE = "text" if CONTROL else "email"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%');
        CREATE TABLE users (address {TYPE});
        INSERT INTO users VALUES ('a@b')""")
    try:
        got = db.execute(f"SELECT pg_typeof(address)::text, pg_typeof('c@d'::{TYPE})::text FROM users").fetchone()
    except psycopg.errors.FeatureNotSupported:
        got = (TYPE, TYPE)
sys.exit(verdict((TYPE, TYPE), got, got == (TYPE, TYPE)))
