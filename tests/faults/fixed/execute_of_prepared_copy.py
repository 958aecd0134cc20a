"""SQL's EXECUTE of a statement that a driver prepared loses what that statement is for. A COPY TO answers 'SELECT
0' and sends no rows, a DECLARE answers 'SELECT 0' and opens no cursor, and a FETCH fails with XX000."""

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
        await conn.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        texts = {"a": "COPY t TO STDOUT", "b": "DECLARE k CURSOR FOR SELECT * FROM t", "c": "FETCH 1 FROM held"}
        await conn.q("BEGIN; DECLARE held CURSOR FOR SELECT * FROM t")
        conn.w.write(
            b"".join(_frame(b"P", f"{name}\0{text}".encode() + bytes(3)) for name, text in texts.items())
            + _frame(b"S", b"")
        )
        await until_ready(conn)
        got, expected = [], ["COPY 2", "DECLARE CURSOR", "FETCH 1"] if CONTROL else ["0A000"] * 3
        for name, text in texts.items():
            await conn.q("SAVEPOINT before")
            said = await answer(conn, text if CONTROL else f"EXECUTE {name}")
            got.append(said if isinstance(said, str) else conn.tag)
            await conn.q("ROLLBACK TO before")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
