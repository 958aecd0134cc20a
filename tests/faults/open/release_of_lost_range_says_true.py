"""lease_release(table, key, token) says whether the lease was still live, which is how a holder learns that nobody
else had its keys. For a range over several tablets it answers for the named key's tablet alone. So after a takeover
has lengthened the term there, it says true, although the range has run out elsewhere and another client has been
granted one of its keys and has written it. lease_renew, in the same state, does find out."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --split-kib 64") as c:
        await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, pad text)")
        await ask(
            c,
            1,
            "INSERT INTO t SELECT i, (SELECT string_agg(md5(j::text), '') FROM generate_series(1, 30) j) FROM generate_series(0, 199) i",
        )

        def owners():
            return ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")

        for _ in range(5):  # a drain spreads the tablets
            await asyncio.sleep(3)
            if (placed := [int(row[0]) for row in await owners()])[0] != placed[-1]:
                break
            cli("drain", placed[0], "--dir", c.dir(1)), cli("drain", placed[0], "--cancel", "--dir", c.dir(1))
        assert placed[0] != placed[-1] and not c.wait_healthy(60), placed
        holder, rival = [await connect(c, placed[-1]) for _ in "ab"]
        token = await holder.one("SELECT lease_acquire_range('t', 0, 200, ttl => '8s', attach => false)")
        await asyncio.sleep(6)
        if not CONTROL:
            c.kill(placed[0])
        await rival.q("SELECT lease_acquire('t', 199, wait => '30s'); UPDATE t SET pad = 'rival' WHERE k = 199")
        await asyncio.sleep(1)
        got = await holder.one(f"SELECT lease_release('t', 0, {token})")
        return verdict("f, since key 199 of the range has had another holder", got, got == "f")


sys.exit(asyncio.run(main()))
