"""After the COMMIT of a transaction that leased some thousands of rows has returned, its rows are still found held:
NOWAIT fails with 55P03, lease_try_acquire gives NULL, and SKIP LOCKED leaves rows out. Nobody else is connected."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

ROWS = 1000 if os.environ.get("CONTROL") == "1" else 50000


async def main():
    with cluster("--memory-mib 1024 --row-cache-mib 32") as c:
        a = await connect(c, 1)
        await a.q("CREATE TABLE jobs (id int PRIMARY KEY, tries int)")
        await a.q(f"INSERT INTO jobs SELECT i, 0 FROM generate_series(1, {ROWS}) i")
        probes = {
            "NOWAIT": "SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT",
            "SKIP LOCKED": "SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED",
            "lease_try_acquire": "SELECT lease_try_acquire('jobs', 1)",
        }
        held = dict.fromkeys(probes, 0)
        for _ in range(5):
            for name, probe in probes.items():
                await a.q("BEGIN")
                await a.q("UPDATE jobs SET tries = tries + 1 WHERE tries >= 0")
                await a.q("COMMIT")
                try:
                    held[name] += await a.q(probe) in ([], [[None]])
                except PgError as e:
                    assert e.code == "55P03", e
                    held[name] += 1
                await a.q("SELECT lease_release()")
        return verdict(
            "row 1 is free after each of 15 commits", f"found held, of 5 each: {held}", not any(held.values())
        )


sys.exit(asyncio.run(main()))
