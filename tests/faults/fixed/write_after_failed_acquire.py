"""A client sends an acquire, a Sync and a write as one pipeline. If the acquire fails before its key is known, here
since an argument cannot be computed, the write is saved with no lease. In the control it fails because the row is
taken, and the write is refused."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _error, _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


def synced(sql):
    """Parse, Bind, Execute and Sync."""
    parse = _frame(b"P", b"\0" + sql.encode() + bytes(3))
    return parse + _frame(b"B", bytes(8)) + _frame(b"E", bytes(5)) + _frame(b"S", b"")


async def outcome(conn):
    """The error before the next ReadyForQuery, if there is one."""
    said = "ok"
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            said = str(_error(message[1]))
    return said


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, client = await connect(c, 1), await connect(c, 2)
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        if CONTROL:
            await holder.q("SELECT lease_acquire('t', 1)")
        acquire = f"SELECT lease_acquire('t', 1, wait => '{'100 ms' if CONTROL else 'soon'}')"
        client.w.write(synced(acquire) + synced("UPDATE t SET n = 1 WHERE id = 1"))
        acquired, written = await outcome(client), await outcome(client)
        assert acquired != "ok", "the acquire was meant to fail"
        n = await holder.one("SELECT n FROM t")
        return verdict("the write is refused, and n = 0", f"acquire: {acquired}; write: {written}; n = {n}", n == "0")


sys.exit(asyncio.run(main()))
