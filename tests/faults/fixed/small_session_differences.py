"""Small differences from PostgreSQL 18 in one session. Each has a cause of its own: see the note."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def pipeline(conn, statements):
    """The first value of each row."""
    run = _frame(b"B", bytes(8)) + _frame(b"E", bytes(5))
    conn.w.write(b"".join(_frame(b"P", b"\0" + s.encode() + bytes(3)) + run for s in statements) + _frame(b"S", b""))
    values = []
    while (reply := await conn._next())[0] != b"Z":
        if reply[0] == b"D":
            values.append(reply[1][6:].decode())
    return values


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, a bigint, b bigint); INSERT INTO t VALUES (1), (2)")
        await conn.q("CREATE TABLE e (at timestamptz); CREATE SEQUENCE s; SELECT nextval('s')")
        sets = ["a = nextval('s')", "b = currval('s')"][:: 1 if CONTROL else -1]
        got = [await conn.q(f"UPDATE t SET {', '.join(sets)} RETURNING a - b")]
        both = (
            "nextval('s') - currval('s') FROM t"
            if CONTROL
            else "n - currval('s') FROM (SELECT nextval('s') n FROM t) x"
        )
        got.append(await conn.q(f"SELECT {both}"))
        insert = "INSERT INTO e VALUES ('2027-01-01 00:00+00') RETURNING at"
        await conn.q(insert)
        got.append(set(await pipeline(conn, ["SET LOCAL TIME ZONE 'Asia/Tokyo'"] + [insert] * (1 if CONTROL else 3))))
        try:
            got.append(await conn.q(f"{'BEGIN;' if CONTROL else ''} LOCK TABLE t; SELECT 1"))
        except PgError as e:
            got.append(e.code)
        expected = [[["0"], ["0"]], [["0"], ["0"]], {"2027-01-01 09:00:00+09"}, [["1"]]]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
