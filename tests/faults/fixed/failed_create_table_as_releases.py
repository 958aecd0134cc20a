"""A write that fails releases nothing. But a CREATE TABLE AS that calls lease_release() and then fails has released
the lease, and another session can take it. The control makes the same call in an INSERT."""

import asyncio
import os
import sys

from lib import connect, verdict
from pg import PgError
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        holder, other = await connect(c, 1), await connect(c, 2)
        await holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        await holder.q("SELECT lease_acquire('t', 1, ttl => '30 s')")
        write = "INSERT INTO t" if CONTROL else "CREATE TABLE x AS"
        try:
            await holder.q(f"{write} SELECT lease_release(), 1 / 0")
            raise AssertionError("the write was meant to fail")
        except PgError as e:
            print("the write:", e)
        token = await other.one("SELECT lease_try_acquire('t', 1)")
        return verdict("the row is still taken", f"another session got token {token}" if token else "taken", not token)


sys.exit(asyncio.run(main()))
