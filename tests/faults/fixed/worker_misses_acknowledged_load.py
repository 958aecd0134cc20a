"""A client loads 60,000 jobs into an empty, indexed queue, commits, and in the same message asks for a job with
FOR UPDATE SKIP LOCKED. Nobody holds any, so it must get one. Instead it is often told that there is none.

With CONTROL=1 there are 10,000 jobs, which are no load."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict

JOBS, TRIES = 10_000 if os.environ.get("CONTROL") == "1" else 60_000, 32


async def main():
    with cluster("--memory-mib 256") as c:
        missed = 0
        for n in range(TRIES):
            conn, table = await connect(c, c.members[n % len(c.members)]), f"jobs{n}"
            await conn.q(f"CREATE TABLE {table} (id int PRIMARY KEY, priority int); CREATE INDEX ON {table} (priority)")
            take = f"SELECT id FROM {table} ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED"
            assert await conn.q(take) == []
            await conn.q(f"BEGIN; INSERT INTO {table} SELECT i, i FROM generate_series(1, {JOBS}) i")
            missed += await conn.q(f"COMMIT; {take}") != [["1"]]
            conn.close()
        return verdict(f"job 1 after each of {TRIES} commits", f"no job after {missed} of them", not missed)


sys.exit(asyncio.run(main()))
