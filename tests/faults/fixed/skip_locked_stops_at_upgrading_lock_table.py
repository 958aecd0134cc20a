"""A waiting LOCK TABLE must not hide free rows from a transaction that it waits for. That holds too if its own transaction
has a row in their tablet and has had to wait there: SKIP LOCKED, NOWAIT and lease_try_acquire must each get theirs."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError


async def outcome(db, sql):
    try:
        return await db.q(f"SAVEPOINT s; {sql}")
    except PgError as e:
        await db.q("ROLLBACK TO s")
        return e.code


async def main():
    with cluster("--memory-mib 400 --threads 1 --split-kib 1024") as c:
        other, locker, worker = [await connect(c, node) for node in (1, 2, 3)]
        await worker.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
        await worker.q("INSERT INTO t SELECT i, repeat(md5(i::text), 100) FROM generate_series(1, 100) i")
        while await worker.one("SELECT count(*) FROM leasegrid.tablets WHERE table_name = 't'") == "1":
            await asyncio.sleep(0.5)
        await asyncio.sleep(3)
        await worker.q("BEGIN; UPDATE t SET body = 'w' WHERE id = 100")
        await other.q("BEGIN; UPDATE t SET body = 'o' WHERE id = 1")
        await locker.q("BEGIN" if os.environ.get("CONTROL") else "BEGIN; UPDATE t SET body = 'l' WHERE id = 2")
        locked = asyncio.create_task(locker.q("LOCK TABLE t; COMMIT"))
        await asyncio.sleep(0.5)
        await other.q("COMMIT")
        await asyncio.sleep(0.5)
        got = [
            await outcome(worker, "SELECT id FROM t WHERE id IN (3, 4) FOR UPDATE SKIP LOCKED"),
            await outcome(worker, "SELECT id FROM t WHERE id = 5 FOR UPDATE NOWAIT"),
            await outcome(worker, "SELECT lease_try_acquire('t', 6, ttl => '60s') IS NOT NULL"),
        ]
        await worker.q("SELECT lease_release(); COMMIT")
        await locked
        free = [[["3"], ["4"]], [["5"]], [["t"]]]
        return verdict(free, got, got == free)


sys.exit(asyncio.run(main()))
