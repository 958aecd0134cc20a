"""An acquire of several keys with a request_id that is cancelled as it is granted can keep only some of them.
Acquiring again with that request_id then never succeeds: each try renews the part that was kept, and waits for it
as for a rival's. While the client goes on trying, nobody else can have those keys either, long past their term.
Here one owner stalls for a quarter of a second."""

import asyncio
import os
import signal
import sys
import time

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
ACQUIRE = "SELECT lease_acquire('t', k, ttl => '8s', request_id => 'job 7') FROM (VALUES (1), (3000)) AS v (k)"


async def two_tablets(conn):
    """Fills `t` until it has settled in tablets on several nodes. Returns the owners of its first and last keys."""
    await conn.q("CREATE TABLE t (id int PRIMARY KEY, v int, pad text)")
    await conn.q("INSERT INTO t SELECT i, 0, repeat(md5(i::text), 30) FROM generate_series(1, 3000) i")
    seen = []
    while len(seen) < 8 or any(rows != seen[-1] for rows in seen[-8:]) or seen[-1][0][4] == seen[-1][-1][4]:
        assert len(seen) < 120, "the table did not spread"
        await asyncio.sleep(0.5)
        seen.append([row[:7] for row in await conn.q("SELECT * FROM leasegrid.tablets WHERE table_name = 't'")])
    return int(seen[-1][0][4]), int(seen[-1][-1][4])


async def code(conn, sql):
    try:
        return await conn.q(sql) or conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32 --split-kib 256") as c:
        first, last = await two_tablets(await connect(c, 1))
        gateway = next(n for n in c.members if n not in (first, last))
        client, other = await connect(c, gateway), await connect(c, gateway)
        pid = await client.one("SELECT pg_backend_pid()")
        for _ in range(6):
            await other.q("SELECT lease_acquire('t', 3000, ttl => '1 min')")
            asked = asyncio.create_task(code(client, ACQUIRE))
            await asyncio.sleep(1.5)
            if not CONTROL:
                c.signal(first, signal.SIGSTOP)
            released = asyncio.create_task(other.q("SELECT lease_release()"))
            await asyncio.wait([released], timeout=0.15)
            await asyncio.sleep(0.1)
            cancel = asyncio.create_task(ask(c, gateway, f"SELECT pg_cancel_backend({pid})"))
            await asyncio.wait([asked], timeout=0.1)
            c.signal(first, signal.SIGCONT)
            await asyncio.wait([asked, released, cancel])
            await asyncio.sleep(0.5)
            kept = [row[0] for row in await other.q("SELECT key FROM leasegrid.leases")]
            print("first try:", asked.result(), "kept:", kept)
            if len(kept) == 1 or CONTROL:
                break
            await client.q("SELECT lease_release()")
            await other.q("SELECT lease_revoke_range('t', 1, 3001)")
        start, answers = time.monotonic(), []
        while time.monotonic() < start + 24 and (not answers or answers[-1] == "55P03"):
            answers.append(await code(client, ACQUIRE))
        return verdict(
            "two tokens, at the latest once the term of 8 s is over",
            f"{answers} in {time.monotonic() - start:.0f} s",
            isinstance(answers[-1], list),
        )


sys.exit(asyncio.run(main()))
