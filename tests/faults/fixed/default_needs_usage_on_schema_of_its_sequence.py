"""A role may insert into a table and use its default's sequence, but has no USAGE on that sequence's schema.
PostgreSQL checks a schema only where a name is written. Here the insert fails. The control grants it."""

import asyncio
import os
import sys

import psycopg
from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE ROLE clerk LOGIN PASSWORD 'a long enough password';
CREATE SCHEMA internal; CREATE SEQUENCE internal.ids;
CREATE TABLE t (id bigint DEFAULT nextval('internal.ids'));
GRANT USAGE ON SEQUENCE internal.ids TO clerk; GRANT INSERT, SELECT ON t TO clerk"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        if os.environ.get("CONTROL"):
            assert await ask(c, 1, "GRANT USAGE ON SCHEMA internal TO clerk") == []
        with psycopg.connect(c.url(1), user="clerk", password="a long enough password", autocommit=True) as clerk:
            try:
                got = clerk.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
        return verdict("1, as in PostgreSQL 18", got, got == [(1,)])


sys.exit(asyncio.run(main()))
