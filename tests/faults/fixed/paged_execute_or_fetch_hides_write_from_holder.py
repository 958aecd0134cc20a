"""A client reads `EXECUTE` or `FETCH ALL` a row at a time, as JDBC does with a fetch size. It acquires the next row's lease, and then
reads that row. It must see a write from before the grant, or get 40001. The control reads a plain SELECT in the same way."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError, _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def attempt(conn, sql):
    try:
        return await conn.q(sql)
    except PgError as error:
        return error.code


READ = "SELECT n FROM t ORDER BY id"


async def next_row(conn, first=b""):
    conn.w.write(first + _frame(b"E", b"p\0\0\0\0\1") + _frame(b"S", b""))
    said = None
    while (message := await conn._next())[0] != b"Z":
        if message[0] in b"DE":
            said = message[1][6:].decode() if message[0] == b"D" else _error(message[1]).code
    return said


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        await a.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        await a.q(f"PREPARE x AS {READ}")
        got = {}
        for sql in [READ] if CONTROL else ["EXECUTE x", "FETCH ALL FROM c"]:
            await a.q("UPDATE t SET n = 0")
            await a.q(f"BEGIN; DECLARE c CURSOR FOR {READ}")
            await next_row(a, _frame(b"P", b"\0" + sql.encode() + b"\0\0\0") + _frame(b"B", b"p\0\0" + bytes(6)))
            await b.q("UPDATE t SET n = 100 WHERE id = 2")
            await a.q("SELECT lease_acquire('t', 2, ttl => '1 min')")
            got[sql] = await next_row(a)
            await a.q("ROLLBACK; SELECT lease_release()")
        return verdict("100 or 40001", got, set(got.values()) <= {"100", "40001"})


sys.exit(asyncio.run(main()))
