"""A write that has waited behind LOCK TABLE is meant to start again with new sequence values. A driver's batch of
inserts (psycopg's executemany, JDBC's executeBatch) keeps those that it drew before the wait, unless it is the
first thing in its transaction. So LOCK TABLE; setval(max) makes a serial column repeat values. It is the same for
any write if the lock's transaction ends with ROLLBACK, which does not undo a setval."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import _frame
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def waiting(c, work):
    """Starts `work`, and returns once it waits for a lease or has ended."""
    task, watcher = asyncio.create_task(work), await connect(c, 3)
    while not task.done() and not await watcher.q(
        "SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
    ):
        await asyncio.sleep(0.05)
    return task


async def execute_many(conn, sql, times):
    """One Parse, then a Bind and an Execute for each run, then a Sync."""
    run = _frame(b"B", bytes(8)) + _frame(b"E", bytes(5))
    conn.w.write(_frame(b"P", b"\0" + sql.encode() + bytes(3)) + run * times + _frame(b"S", b""))
    while (reply := await conn._next())[0] != b"Z":
        assert reply[0] != b"E", reply


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 32", 6) as c:
        a, b = await connect(c, 1), await connect(c, 2)
        got = []
        for t, batch, end in ("t1", 1 if CONTROL else 2, "COMMIT"), ("t2", 1, "COMMIT" if CONTROL else "ROLLBACK"):
            await a.q(f"CREATE TABLE {t} (n serial, v int); INSERT INTO {t} (v) VALUES (1), (2)")
            await b.q(f"BEGIN; SELECT FROM {t}")
            await a.q(f"BEGIN; LOCK TABLE {t}")
            waiter = await waiting(c, execute_many(b, f"INSERT INTO {t} (v) VALUES (7)", batch))
            await a.q(f"SELECT setval('{t}_n_seq', (SELECT max(n) FROM {t})); {end}")
            await waiter
            await b.q("COMMIT")
            await a.q(f"INSERT INTO {t} (v) VALUES (8)")
            got.append(await a.q(f"SELECT n FROM {t} GROUP BY n HAVING count(*) > 1"))
        expected = [[], []]
        return verdict(f"{expected}, as in PostgreSQL 18", got, got == expected)


sys.exit(asyncio.run(main()))
