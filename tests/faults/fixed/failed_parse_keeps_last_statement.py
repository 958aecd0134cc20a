"""A Parse of the unnamed statement that fails for a parameter's type, such as `money`, leaves the statement before it
in place. A client that has sent its Bind and Execute behind a Sync, without waiting, then runs that older statement
with the new one's parameters: here a DELETE in place of a SELECT. After any failed Parse, PostgreSQL 18 answers
26000. In the control the Parse fails for its text."""

import asyncio
import os
import struct
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
INT4, MONEY = 23, 790
SYNC = _frame(b"S", b"")


async def prepare_and_run(conn, sql, oid, value):
    parse = _frame(b"P", b"\0" + sql.encode() + b"\0" + struct.pack("!hi", 1, oid))
    bind = _frame(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, len(value)) + value + bytes(2))
    conn.w.write(parse + SYNC + bind + _frame(b"E", bytes(5)) + SYNC)
    said = []
    for _ in range(2):
        while (message := await conn._next())[0] != b"Z":
            if message[0] in b"CE":
                said.append(_error(message[1]).code if message[0] == b"E" else message[1][:-1].decode())
    return said


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        assert await prepare_and_run(db, "DELETE FROM t WHERE id = $1", INT4, b"1") == ["DELETE 1"]
        query = ("SELECT $1::money", INT4) if CONTROL else ("SELECT $1", MONEY)
        got = (await prepare_and_run(db, *query, b"2"), await db.q("SELECT id FROM t"))
        expected = (["0A000", "26000"], [["2"]])
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
