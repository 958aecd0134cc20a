"""A new default can cast to a type in a schema on which its role has no USAGE. The control casts in a query."""

import asyncio
import os
import sys

import psycopg
from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE ROLE clerk LOGIN PASSWORD 'a long enough password'; GRANT CREATE ON SCHEMA public TO clerk;
CREATE SCHEMA internal; CREATE TYPE internal.mood AS ENUM ('calm')"""
QUERY = "SELECT {}" if os.environ.get("CONTROL") else "CREATE TABLE t (m text DEFAULT {})"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        with psycopg.connect(c.url(1), user="clerk", password="a long enough password", autocommit=True) as clerk:
            try:
                got = clerk.execute(QUERY.format("'calm'::internal.mood::text")).statusmessage
            except psycopg.Error as error:
                got = error.sqlstate
        return verdict("42501", got, got == "42501")


sys.exit(asyncio.run(main()))
