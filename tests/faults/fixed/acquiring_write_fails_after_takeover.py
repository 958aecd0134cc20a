"""Two writes queue for leases when their table's owner dies. One acquires its key. The other has released a lease
in WITH. Both should keep their places, and go on. But they fail with 40001 for "a concurrent LOCK TABLE", though nobody
has locked any. In the control the owner lives."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

WRITES = [
    "INSERT INTO {0} SELECT 1, lease_acquire('{0}', 1, wait => '30s')",
    "WITH done AS (DELETE FROM jobs WHERE id = 2 RETURNING id, lease_release()) INSERT INTO {0} SELECT id FROM done",
]
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"


async def main(c):
    for name in "jobs", "a", "b", "c":
        assert await ask(c, 1, f"CREATE TABLE {name} (id int PRIMARY KEY, token bigint)") == []
    owners = {name: int(owner) for name, owner in await ask(c, 1, "SELECT table_name, owner FROM leasegrid.tablets")}
    table = next(name for name in "abc" if owners[name] != owners["jobs"])
    via = owners["jobs"]
    holder, *writers = [await connect(c, via) for _ in range(3)]
    await holder.q("INSERT INTO jobs VALUES (2)")
    await holder.q(f"SELECT lease_acquire('{table}', g, ttl => '60s') FROM generate_series(1, 2) g")
    await writers[1].q("SELECT lease_acquire('jobs', 2, ttl => '60s')")
    tasks = [asyncio.create_task(own.q(sql.format(table))) for own, sql in zip(writers, WRITES, strict=True)]
    for _ in range(200):
        if await holder.one(WAITERS) == "2":
            break
        await asyncio.sleep(0.05)
    if not os.environ.get("CONTROL"):
        c.kill(owners[table])
    await holder.q("SELECT lease_release()")
    got = await asyncio.gather(*tasks, return_exceptions=True)
    return verdict([[], []], got, got == [[], []])


with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    sys.exit(asyncio.run(main(c)))
