"""A SERIALIZABLE transaction reads that one job is pending, and its node stalls. Another sets that to 0 and truncates the
jobs. The first must then fail, and not find that there is no job. The control uses DELETE."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

EMPTY = "DELETE FROM jobs" if os.environ.get("CONTROL") == "1" else "TRUNCATE jobs"


async def main():
    with cluster("--memory-mib 256 --threads 1", 8) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE totals (id int PRIMARY KEY, pending int); CREATE TABLE jobs (id int PRIMARY KEY)")
        await conn.q("INSERT INTO totals VALUES (1, 1); INSERT INTO jobs VALUES (7)")
        owners = {int(node) for [node] in await conn.q("SELECT owner FROM leasegrid.tablets")}
        stalled, other = sorted(set(c.members) - owners)[-2:]
        reader = await connect(c, stalled)
        await reader.q("BEGIN ISOLATION LEVEL SERIALIZABLE")
        pending = await reader.one("SELECT pending FROM totals WHERE id = 1")
        c.signal(stalled, signal.SIGSTOP)
        await asyncio.sleep(4)
        assert await ask(c, other, f"UPDATE totals SET pending = 0 WHERE id = 1; {EMPTY}") == []
        c.signal(stalled, signal.SIGCONT)
        await asyncio.sleep(2)
        try:
            jobs = await reader.one("SELECT count(*) FROM jobs WHERE id = 7")
        except PgError as error:
            return verdict("40001", error, error.code == "40001")
        return verdict("40001, or as many jobs as are pending", f"{pending} pending, {jobs} jobs", jobs == pending)


sys.exit(asyncio.run(main()))
