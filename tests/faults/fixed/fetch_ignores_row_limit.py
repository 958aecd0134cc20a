"""An Execute message's row limit is ignored when its statement is a FETCH. JDBC's setMaxRows(2) then returns five
rows."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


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
        await conn.q("BEGIN; DECLARE k CURSOR FOR SELECT generate_series(1, 9)")
        conn.w.write(run("SELECT generate_series(1, 5)" if CONTROL else "FETCH 5 FROM k", rows=2) + _frame(b"S", b""))
        conn.w.write(execute(b"", 2) + execute(b"", 2) + _frame(b"S", b""))
        got = [b"".join(kind for kind, _ in await until_ready(conn)) for _ in range(2)]
        got.append(await conn.one("FETCH k"))
        expected = [b"12DDs", b"DDsDC", "1" if CONTROL else "6"]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
