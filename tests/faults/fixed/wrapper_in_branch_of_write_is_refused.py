"""A SQL function without a volatility wraps a stable one. A write has it in a subquery in a branch."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

# The trigger is the wrapper's language.
BODY = "sql AS $$ SELECT setting('quota') $$"
if os.environ.get("CONTROL"):
    BODY = "plpgsql AS $$ BEGIN RETURN setting('quota'); END $$"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""
        CREATE TABLE settings (name text PRIMARY KEY, value int); INSERT INTO settings VALUES ('quota', 7);
        CREATE TABLE users (id int PRIMARY KEY, quota int); INSERT INTO users VALUES (1, NULL), (2, 5);
        CREATE FUNCTION setting(wanted text) RETURNS int LANGUAGE sql STABLE
            AS 'SELECT value FROM settings WHERE name = wanted';
        CREATE FUNCTION default_quota() RETURNS int LANGUAGE {BODY}""")
    try:
        db.execute("UPDATE users SET quota = coalesce(quota, (SELECT default_quota()))")
        got = [quota for (quota,) in db.execute("SELECT quota FROM users ORDER BY id")]
    except psycopg.errors.FeatureNotSupported as error:
        got = error.diag.message_primary
sys.exit(verdict([7, 5], got, got == [7, 5]))
