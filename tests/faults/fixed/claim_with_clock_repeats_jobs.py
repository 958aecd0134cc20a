"""A worker that passes over held jobs reads the head of its queue again, and knows by their values which rows it has had.
With `clock_timestamp()` among those, it got the same jobs twice. In the control that is `now()`."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CLOCK = "now()" if os.environ.get("CONTROL") == "1" else "clock_timestamp()"
JOBS = """CREATE TABLE jobs (id int PRIMARY KEY, due int, state text); CREATE INDEX ON jobs (state, due);
INSERT INTO jobs SELECT g, g, 'ready' FROM generate_series(1, 600) g"""
READY = f"SELECT id, {CLOCK} FROM jobs WHERE state = 'ready' ORDER BY due"
CLAIMS = [
    f"SELECT * FROM ({READY}) ready WHERE pg_try_advisory_xact_lock(id) LIMIT 7",
    f"{READY}, 2 LIMIT 7 FOR UPDATE SKIP LOCKED",
]


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        db, others = await connect(c, 1), await connect(c, 2)
        await db.q(JOBS)
        await others.q("BEGIN; SELECT FROM jobs WHERE id % 11 <> 0 FOR UPDATE")
        await others.q("SELECT pg_advisory_xact_lock(g) FROM generate_series(1, 600) g WHERE g % 11 <> 0")
        got = [[int(row[0]) for row in await db.q(claim)] for claim in CLAIMS]
        await others.q("ROLLBACK")
        expected = [list(range(11, 78, 11))] * len(CLAIMS)
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
