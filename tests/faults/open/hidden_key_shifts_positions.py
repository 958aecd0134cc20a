"""In a table that has or had no primary key, the hidden row id takes up a column number. Every column that is added
later has an ordinal_position and attnum one too high, though nothing was ever dropped."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (a int%s, b int); ALTER TABLE t ADD c int" % (" PRIMARY KEY" if CONTROL else ""))
        got = await conn.q("SELECT ordinal_position FROM information_schema.columns WHERE table_name = 't' ORDER BY 1")
        expected = [["1"], ["2"], ["3"]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
