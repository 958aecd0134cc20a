"""A node hears of a leap, draws ids for rows without a key, and dies while the only node that saw them is paused. Its next run
starts below those ids. If it then draws the same ones, its insert fails as a duplicate. That takes a match to the
microsecond, so `leasegrid_clock` stands in for the leap, in both runs. In the control the tablet's owner is not paused."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
MINUTE = 60 * 10**6 << 12


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
        for attempt in range(3):
            conn, table = await connect(c, 1), f"t{attempt}"
            await conn.q(f"CREATE TABLE {table} (n int)")
            owners = dict(await conn.q("SELECT table_name, owner FROM leasegrid.tablets"))
            owner, node = int(owners[table]), max(set(c.members) - {int(own) for own in owners.values()})
            conn = await connect(c, node)
            leap = int(await conn.one("SELECT leasegrid_clock(0)")) + MINUTE
            insert = f"SELECT leasegrid_clock({leap}); INSERT INTO {table} SELECT generate_series(1, 100)"
            await conn.q(insert)
            c.signal(owner, signal.SIGCONT if CONTROL else signal.SIGSTOP)
            c.kill(node)
            c.start(node)
            if "23505" in (got := await ask(c, node, insert)):
                break
            c.signal(owner, signal.SIGCONT)
            assert not (problems := c.wait_healthy(60)), problems
            assert await ask(c, 1, f"DROP TABLE {table}") == []
        return verdict("the insert is saved", got if "23505" in got else "that", "23505" not in got)


sys.exit(asyncio.run(main()))
