"""Two tries of one range acquire, with one request_id, overlap in time. Both should get the same live lease. With no
fault, one of them often waits for that lease as for a rival's and fails with 55P03. Less often it revokes the lease
while the other is being granted it, and that one is handed a token which has already ended."""

import asyncio
import os
import sys
from collections import Counter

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
        admin, one, two = [await connect(c, n) for n in (1, 2, 3)]
        await spread(admin)
        outcomes = Counter()
        for job in range(300):
            acquire = f"""SELECT lease_acquire_range('t', 1, 601, ttl => '1 min', wait => '200 ms', attach => false,
                          request_id => 'job {job}')"""
            first = asyncio.create_task(code(one, acquire))
            await (first if CONTROL else asyncio.sleep(job % 20 / 2000))
            for answer in await asyncio.gather(first, code(two, acquire)):
                if isinstance(answer, list):
                    is_live = await code(admin, f"SELECT lease_renew('t', 1, {answer[0][0]})") == [["t"]]
                    answer = "a live token" if is_live else "a token that has ended"
                outcomes[answer] += 1
            await admin.q("SELECT lease_revoke_range('t', 1, 601)")
        return verdict("only live tokens", dict(outcomes), set(outcomes) == {"a live token"})


sys.exit(asyncio.run(main()))
