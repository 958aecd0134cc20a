"""A pipeline commits as soon as the first byte of the next message is an S. If the connection breaks there, the
writes are saved although no Sync ever arrived. PostgreSQL rolls them back."""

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
        await conn.q("CREATE TABLE t (id int PRIMARY KEY)")
        for ids in [1], [2, 3]:
            other = await connect(c, 1)
            other.w.write(b"".join(run(f"INSERT INTO t VALUES ({n})") for n in ids) + (b"" if CONTROL else b"S"))
            await asyncio.sleep(1.5)
            other.close()
        await asyncio.sleep(1)
        got, expected = await conn.q("SELECT id FROM t ORDER BY id"), []
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
