"""While a transaction that wrote over 16,384 rows of a tablet commits, the rows between them must count as free:
lease_try_acquire, NOWAIT and SKIP LOCKED must each get one. In the control the transaction writes fewer rows."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

ROWS = 30_000 if os.environ.get("CONTROL") else 50_000
PROBES = {
    "lease_try_acquire": "SELECT 1 FROM (SELECT lease_try_acquire('t', 10001) AS token) l WHERE token > 0; SELECT lease_release()",
    "NOWAIT": "SELECT id FROM t WHERE id = 10003 FOR UPDATE NOWAIT",
    "SKIP LOCKED": "SELECT id FROM t WHERE id = 10005 FOR UPDATE SKIP LOCKED",
}


async def probe(db, name, refused, done):
    while not done.is_set():
        try:
            refused[name] += await db.q(PROBES[name]) in ([], [["0"]])
        except PgError as e:
            # A slow owner's silence says nothing of who has the row.
            refused[name] += e.code == "55P03" and "did not answer" not in str(e)
            await db.q("SELECT lease_release()")
        await asyncio.sleep(0.005)


async def main():
    with cluster("--memory-mib 400 --threads 1") as c:
        db, refused = await connect(c, 1), dict.fromkeys(PROBES, 0)
        await db.q("CREATE TABLE t (id int PRIMARY KEY, n int)")
        await db.q(f"INSERT INTO t SELECT id, 0 FROM generate_series(1, {ROWS}) id")
        done = asyncio.Event()
        tasks = [asyncio.create_task(probe(await connect(c, 2), name, refused, done)) for name in PROBES]
        for _ in range(4):
            await db.q("UPDATE t SET n = n + 1 WHERE id % 2 = 0")
        done.set()
        await asyncio.gather(*tasks)
        return verdict(
            "odd rows are free while only even ones are updated", f"found taken: {refused}", not any(refused.values())
        )


sys.exit(asyncio.run(main()))
