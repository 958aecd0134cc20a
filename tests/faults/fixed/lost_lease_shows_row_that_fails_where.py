"""A READ COMMITTED transaction that has lost a lease is given a row that fails its WHERE, and misses one that passes,
with no error. It has changed a column that is in no index, its node stalls, and another client changes an indexed one.
The other's entry leads to its own row. Leases are vouched for only if the index itself was written."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError


async def code(conn, sql):
    try:
        return await conn.q(sql) or []
    except PgError as e:
        return "40001" if e.code == "25P02" else e.code


async def main():
    with cluster("--memory-mib 400") as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, k int, v int); INSERT INTO t VALUES (1, 10, 0)")
        if not os.environ.get("CONTROL"):
            await ask(c, 1, "CREATE INDEX ON t (k)")
        owners = {int(row[4]) for row in await ask(c, 1, "SELECT * FROM leasegrid.tablets")}
        stalls, other = [n for n in reversed(c.members) if n not in owners][:2]
        db = await connect(c, stalls)
        await db.q("BEGIN; UPDATE t SET v = 1 WHERE id = 1")
        c.signal(stalls, signal.SIGSTOP)
        assert await ask(c, other, "UPDATE t SET k = 30 WHERE id = 1 RETURNING k") == [["30"]]
        c.signal(stalls, signal.SIGCONT)
        await asyncio.sleep(1)
        got = [await code(db, f"SELECT id, k FROM t WHERE k = {k}") for k in (30, 10)]
        expected = [[], [["1", "10"]]]
        is_right = all(answer in (rows, "40001") for answer, rows in zip(got, expected, strict=True))
        return verdict(f"{expected}, or 40001", got, is_right)


sys.exit(asyncio.run(main()))
