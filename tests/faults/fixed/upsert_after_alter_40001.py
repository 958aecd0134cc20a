"""After an ALTER TABLE in the same transaction, an upsert whose serial key is a duplicate fails with 40001, 'a
concurrent write of the same key', though nobody else is connected. A migration's retry loop takes a lasting fault
for a passing one. PostgreSQL says 23505."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE u (id serial PRIMARY KEY, email text UNIQUE); INSERT INTO u VALUES (1, 'a')")
        await conn.q("BEGIN; SELECT 1" if CONTROL else "BEGIN; ALTER TABLE u ADD w int")
        got, expected = await answer(conn, "INSERT INTO u (email) VALUES ('b') ON CONFLICT (email) DO NOTHING"), "23505"
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
