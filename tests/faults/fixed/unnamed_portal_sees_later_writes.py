"""A suspended unnamed portal over a locking query shows what its own transaction wrote after the portal's first
row. A named portal does not, and neither does PostgreSQL."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError, _frame
from shared import shared_cluster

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
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, $$old$$), (2, $$old$$)")
        await conn.q("BEGIN")
        portal = b"p" if CONTROL else b""
        conn.w.write(
            run("SELECT v FROM t ORDER BY id FOR UPDATE", portal, 1)
            + run("UPDATE t SET v = 'new' WHERE id = 2", b"w")
            + execute(portal, 0)
            + _frame(b"S", b"")
        )
        got, expected = [body[6:].decode() for kind, body in await until_ready(conn) if kind in b"DE"], ["old"]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
