"""A role can name a type in a schema on which it has no USAGE. The control names a table there."""

import asyncio
import os
import sys

import psycopg
from lib import ask, cluster, verdict

MADE = """CREATE ROLE clerk LOGIN PASSWORD 'a long enough password';
CREATE SCHEMA internal; CREATE TYPE internal.mood AS ENUM ('calm');
CREATE TABLE internal.t (n int)"""
QUERY = "SELECT n FROM internal.t" if os.environ.get("CONTROL") else "SELECT 'calm'::internal.mood"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        with psycopg.connect(c.url(1), user="clerk", password="a long enough password", autocommit=True) as clerk:
            try:
                got = clerk.execute(QUERY).fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
        return verdict("42501, as in PostgreSQL 18", got, got == "42501")


sys.exit(asyncio.run(main()))
