"""A holder reads a row and loses its lease, and its successor writes the row. It then acquires again, with a request_id, in
a statement that fails. The write that was computed under the lost lease must be refused, whether it was sent behind the
failed acquire (row 1) or after its error (row 2). In the control there is no request_id."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def outcome(conn):
    """The error before the next ReadyForQuery, if there is one."""
    said = "ok"
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            said = _error(message[1]).code
    return said


async def play(c, key, is_pipelined):
    stale, successor = await connect(c, 1), await connect(c, 2)
    await stale.q(f"SELECT lease_acquire('t', {key}, ttl => '1 s')")
    write = f"UPDATE t SET n = {await stale.one(f'SELECT n FROM t WHERE id = {key}')} + 1 WHERE id = {key}"
    await successor.q(f"SELECT lease_acquire('t', {key}, ttl => '1 min', wait => '1 min')")  # once that has expired
    await successor.q(f"UPDATE t SET n = n + 100 WHERE id = {key} RETURNING lease_release()")
    name = "NULL" if CONTROL else f"'again-{key}'"
    again = f"INSERT INTO claims VALUES ({key}, lease_acquire('t', {key}, request_id => {name}))"
    stale.w.write(b"".join(_frame(b"Q", sql.encode() + b"\0") for sql in [again, write][: 1 + is_pipelined]))
    acquired = await outcome(stale)
    if not is_pipelined:
        stale.send(write)
    return acquired, await outcome(stale), await successor.one(f"SELECT n FROM t WHERE id = {key}")


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        await conn.q("CREATE TABLE claims (id int PRIMARY KEY, token bigint); INSERT INTO claims VALUES (1), (2)")
        got, expected = [await play(c, 1, True), await play(c, 2, False)], [("23505", "55L01", "100")] * 2
        return verdict(f"(acquire, write, n) = {expected}", got, got == expected)


sys.exit(asyncio.run(main()))
