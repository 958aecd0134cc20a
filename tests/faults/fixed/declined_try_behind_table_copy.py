"""A client sends lease_try_acquire, a Sync and an UPDATE as one pipeline. The try gives NULL, so the write must be
refused. But if what holds the row is a copy of the table, the UPDATE waits for it, is planned again for the new
storage, and is saved with no lease. In the control the holder only locks the table."""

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
    """What comes before the next ReadyForQuery."""
    said = []
    while (message := await conn._next())[0] != b"Z":
        if message[0] == b"E":
            said.append(_error(message[1]).code)
        elif message[0] == b"D":
            said.append(message[1][6:].decode() or "NULL")
    return " ".join(said) or "ok"


async def until_waiting(conn, task):
    """Until `task` waits for a lease, or has ended."""
    while not task.done() and not await conn.q(
        "SELECT 1 FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
    ):
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.3)


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, client, watcher = await connect(c, 1), await connect(c, 2), await connect(c, 3)
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await client.q("SELECT * FROM t")
        await holder.q("BEGIN; " + ("LOCK TABLE t" if CONTROL else "ALTER TABLE t ALTER n TYPE bigint"))
        client.w.write(synced("SELECT lease_try_acquire('t', 1)") + synced("UPDATE t SET n = 1 WHERE id = 1"))

        async def both():
            return [await outcome(client), await outcome(client)]

        answers = asyncio.create_task(both())
        await until_waiting(watcher, answers)
        await holder.q("COMMIT")
        got = [*await answers, await holder.one("SELECT n FROM t")]
        assert got[0] == "NULL", got
        expected = ["NULL", "55L01", "0"]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
