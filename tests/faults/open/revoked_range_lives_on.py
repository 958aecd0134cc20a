"""A range that is revoked while one of its owners is slow to grant it does not end whole. lease_revoke says true,
and another client is granted the key. The range's client is then handed its token all the same, and its writes at
the slow owner are saved, although the revocation had returned. Here that owner stalls for a quarter of a second."""

import asyncio
import os
import signal
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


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
        holder, operator = await connect(c, gateway), await connect(c, gateway)
        for _ in range(6):
            await operator.q("SELECT lease_acquire('t', 3000, ttl => '1 min')")
            asked = asyncio.create_task(code(holder, "SELECT lease_acquire_range('t', 1, 3001, ttl => '1 min')"))
            await asyncio.sleep(1.5)
            if not CONTROL:
                c.signal(first, signal.SIGSTOP)
            asyncio.get_running_loop().call_later(0.3, c.signal, first, signal.SIGCONT)
            await operator.q("SELECT lease_release()")
            await asyncio.sleep(0.1)
            revoked = await operator.one("SELECT lease_revoke('t', 3000)")
            token = await asked
            await asyncio.sleep(0.3)
            successor = await operator.one("SELECT lease_try_acquire('t', 3000)")
            write = await code(holder, "UPDATE t SET v = v + 1 WHERE id = 1")
            got = f"range: {token}, revoked: {revoked}, key 3000 granted again: {successor}, write under the range: {write}"
            if revoked == "t" and isinstance(token, list) and write != "55L01":
                return verdict("55L01", got, False)
            print(got)
            for conn in holder, operator:
                await conn.q("SELECT lease_release()")
        return verdict("no write under a revoked range", "none", True)


sys.exit(asyncio.run(main()))
