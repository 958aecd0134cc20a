"""The first try of a range acquire with a request_id revokes the lease that its retry was given. The first try has
asked one owner for an earlier lease of that name, and found none, when its node is paused and the other owner dies. The
client tries again through another node, gets the range and writes under it. The first node wakes, asks the new owner,
takes what it finds for the remains of a range that has partly ended, and revokes it. Nobody called lease_revoke."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")


async def code(conn, sql):
    try:
        return await conn.q(sql) or conn.tag
    except PgError as e:
        return e.code


async def spread(conn):
    """Fills `t` until it has settled in tablets on several nodes. Returns the owners of its first and last keys."""
    await conn.q("CREATE TABLE t (id int PRIMARY KEY, v int, pad text)")
    await conn.q("INSERT INTO t SELECT i, 0, repeat(md5(i::text), 30) FROM generate_series(1, 600) i")
    seen = []
    while len(seen) < 8 or any(rows != seen[-1] for rows in seen[-8:]) or seen[-1][0][4] == seen[-1][-1][4]:
        assert len(seen) < 120, "the table did not spread"
        await asyncio.sleep(0.5)
        seen.append([row[:7] for row in await conn.q("SELECT * FROM leasegrid.tablets WHERE table_name = 't'")])
    return int(seen[-1][0][4]), int(seen[-1][-1][4])


async def main():
    with cluster("--memory-mib 400 --split-kib 256") as c:
        first, last = await spread(await connect(c, 1))
        slow, other = [n for n in reversed(c.members) if n not in (first, last)][:2]
        abandoned, holder = await connect(c, slow), await connect(c, other)
        await abandoned.q("SELECT lease_acquire('t', 0); SELECT lease_release()")
        acquire = "SELECT lease_acquire_range('t', 1, 601, ttl => '1 min', wait => '30 s', request_id => '{}')"
        c.signal(last, signal.SIGSTOP)
        abandoned.send(acquire.format("another job" if CONTROL else "job"))
        await asyncio.sleep(0.25)
        c.signal(slow, signal.SIGSTOP)
        c.kill(last)
        await holder.q(acquire.format("job"))
        await holder.q("UPDATE t SET v = 1 WHERE id = 1")
        c.signal(slow, signal.SIGCONT)
        await asyncio.sleep(3)
        got = [await code(holder, sql) for sql in ("SELECT lease_renew()", "UPDATE t SET v = 2 WHERE id = 1")]
        expected = [[["1"]], "UPDATE 1"]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
