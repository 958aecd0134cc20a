"""`lease_release(table, key, token)` of a live range lease must return true. In the control the lease is on one key."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

TAKE = "lease_acquire('t', 5" if os.environ.get("CONTROL") == "1" else "lease_acquire_range('t', 1, 10"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (k int PRIMARY KEY)")
        token = await conn.one(f"SELECT {TAKE}, ttl => '60s', attach => false)")
        released = await conn.one(f"SELECT lease_release('t', 5, {token})")
        got = [released, await conn.one("SELECT lease_try_acquire('t', 5) IS NOT NULL")]
        return verdict("['t', 't'] (released, free)", got, got == ["t", "t"])


sys.exit(asyncio.run(main()))
