"""A node hears of a leap, saves a write, and dies while that write's tablet closes for longer than logins wait for it. Its
next run starts below that write's id. Its next write must not be taken for a copy of the first.
That would take a match to the microsecond, so `leasegrid_clock` stands in for the leap, in both runs."""

import asyncio
import signal
import sys

from lib import ask, cluster, connect, verdict

MINUTE = 60 * 10**6 << 12


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 14) as c:
        for attempt in range(3):
            conn, table = await connect(c, 1), f"t{attempt}"
            await conn.q(f"CREATE TABLE {table} (k int PRIMARY KEY)")
            rows = await conn.q("SELECT table_name, owner, stores FROM leasegrid.tablets")
            groups = {name: {int(store) for store in stores.strip("{}").split(",")} for name, _, stores in rows}
            owners = {name: int(owner) for name, owner, _ in rows}
            apart = sorted(
                groups[table] - {owners[table], owners["(catalog)"]}, key=lambda n: (n in groups["(catalog)"], -n)
            )
            stalled = {owners[table], *apart[:2]}
            node = max(
                set(c.members) - stalled - {owners["(catalog)"]}, key=lambda n: (n not in groups["(catalog)"], n)
            )
            conn = await connect(c, node)
            leap = f"SELECT leasegrid_clock({int(await conn.one('SELECT leasegrid_clock(0)')) + MINUTE})"
            await conn.q(f"SELECT '{table}'::regclass")
            await asyncio.sleep(1.3)
            await conn.q(leap)
            await conn.q(f"INSERT INTO {table} VALUES (1)")
            for i in stalled:
                c.signal(i, signal.SIGSTOP)
            c.kill(node)
            c.start(node)
            await asyncio.sleep(6)
            conn = await connect(c, node)
            await conn.q(f"SELECT '{table}'::regclass")
            await asyncio.sleep(0.3)
            await conn.q(leap)
            second = asyncio.create_task(conn.q(f"INSERT INTO {table} VALUES (2)"))
            await asyncio.sleep(0.3)
            for i in stalled:
                c.signal(i, signal.SIGCONT)
            [answer] = await asyncio.gather(second, return_exceptions=True)
            rows = await ask(c, 1, f"SELECT k FROM {table}")
            if answer == [] and ["2"] not in rows:
                return verdict("an insert that was acknowledged is saved", rows, False)
            assert not (problems := c.wait_healthy(60)), problems
            assert await ask(c, 1, f"DROP TABLE {table}") == []
        return verdict("an insert that was acknowledged is saved", "that", True)


sys.exit(asyncio.run(main()))
