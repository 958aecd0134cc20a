"""A query is bound to a named portal, and read only after two inserts that follow it in the same pipeline. In
PostgreSQL 18 the portal has the rows as of its Bind. Here the inserts run as one batch before the portal has been
opened, so it shows them. In the control `leasegrid.fast_paths` is off, and they run one by one."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"
INSERT = _frame(b"P", b"\0INSERT INTO t DEFAULT VALUES\0\0\0") + _frame(b"B", bytes(8)) + _frame(b"E", bytes(5))
BIND_COUNT = _frame(b"P", b"count\0SELECT count(*) FROM t\0\0\0") + _frame(b"B", b"portal\0count\0" + bytes(6))
READ_COUNT = _frame(b"E", b"portal\0" + bytes(4))


async def pipeline(conn, messages):
    conn.w.write(messages + _frame(b"S", b""))
    values = []
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            raise _error(message[1])
        if message[0] == b"D":
            values.append(message[1][6:].decode())
    return values


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db = await connect(c, 1)
        await db.q("CREATE TABLE t (id serial PRIMARY KEY)")
        await db.q(f"SET leasegrid.fast_paths = {not CONTROL}")
        await pipeline(db, INSERT)  # one row, and a cached plan
        await db.q("BEGIN")
        got = await pipeline(db, BIND_COUNT + INSERT + INSERT + READ_COUNT)
        return verdict(["1"], got, got == ["1"])


sys.exit(asyncio.run(main()))
