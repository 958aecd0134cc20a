"""A role can name a type in a schema on which it has no USAGE. The control names a table there."""

import asyncio
import contextlib
import os
import sys

import psycopg
from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE ROLE clerk LOGIN PASSWORD 'a long enough password';
CREATE SCHEMA internal; CREATE TYPE internal.mood AS ENUM ('calm');
CREATE TABLE internal.t (n int);
CREATE TABLE notes (m internal.mood DEFAULT 'calm'::internal.mood CHECK (m = 'calm'::internal.mood));
GRANT TEMPORARY ON DATABASE leasegrid TO clerk;
CREATE VIEW v AS SELECT 'calm'::internal.mood::text; GRANT ALL ON notes, v TO clerk"""
QUERY = "SELECT n FROM internal.t" if os.environ.get("CONTROL") else "SELECT 'calm'::internal.mood"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        with psycopg.connect(c.url(1), user="clerk", password="a long enough password", autocommit=True) as clerk:
            clerk.execute("INSERT INTO notes DEFAULT VALUES")
            assert clerk.execute("SELECT * FROM v").fetchall() == [("calm",)]
            with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                clerk.execute("CREATE TEMP TABLE own (m internal.mood)")
                return verdict("42501 for a column", "a table", False)
            try:
                got = clerk.execute(QUERY).fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
        return verdict("42501, as in PostgreSQL 18", got, got == "42501")


sys.exit(asyncio.run(main()))
