"""RowDescription gives 0 for every column's table and position. So JDBC's ResultSetMetaData says that a serial
primary key is not auto-increment, has no table and may be NULL, and ResultSet.updateRow() fails with 42601, as the
driver writes an empty column name."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError, _frame

CONTROL = os.environ.get("CONTROL") == "1"


async def answer(conn, sql):
    """The rows, or the SQLSTATE."""
    try:
        return await conn.q(sql)
    except PgError as e:
        return e.code


def run(sql, portal=b"", rows=0):
    """Parse, Bind and Execute."""
    return _frame(b"P", b"\0" + sql.encode() + bytes(3)) + _frame(b"B", portal + bytes(8)) + execute(portal, rows)


def execute(portal, rows):
    return _frame(b"E", portal + b"\0" + rows.to_bytes(4, "big"))


async def until_ready(conn):
    seen = []
    while (message := await conn._next())[0] != b"Z":
        seen.append(message)
    return seen


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id serial PRIMARY KEY)")
        oid = int(await conn.one("SELECT oid FROM pg_class WHERE relname = 't'"))
        conn.send("SELECT id + 1 AS id FROM t" if CONTROL else "SELECT id FROM t")
        body = dict(await until_ready(conn))[b"T"]
        got, expected = (
            (int.from_bytes(body[5:9], "big"), int.from_bytes(body[9:11], "big")),
            (0, 0) if CONTROL else (oid, 1),
        )
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
