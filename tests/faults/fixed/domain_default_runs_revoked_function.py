"""A role without EXECUTE gets a function's value from a domain's default, by ON DELETE SET DEFAULT."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE FUNCTION salt() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 42';
        REVOKE EXECUTE ON FUNCTION salt FROM PUBLIC;
        CREATE ROLE bob; GRANT CREATE ON SCHEMA public TO bob; SET ROLE bob""")
    # The trigger is that the default is a domain's.
    column = "int DEFAULT salt()" if CONTROL else "salted"
    try:
        db.execute(f"""
            CREATE DOMAIN salted AS int DEFAULT salt();
            CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (42);
            CREATE TABLE children (parent {column} REFERENCES parents ON DELETE SET DEFAULT);
            INSERT INTO children VALUES (1)""")
        db.execute("DELETE FROM parents WHERE id = 1")
        [got] = db.execute("SELECT parent FROM children").fetchone()
    except psycopg.errors.InsufficientPrivilege as error:
        got = error.sqlstate
sys.exit(verdict("42501", got, got == "42501"))
