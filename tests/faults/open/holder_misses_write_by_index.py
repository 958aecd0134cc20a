"""At REPEATABLE READ a lease's holder misses a write that was saved before its grant, with no error, if it reads
through an index. The same query fails with 40001, as promised, when the table has no index. Here the holder leases
all of an order's lines, asks whether one is on hold, is told that none is, and commits."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32") as c:
        holder, writer = await connect(c, 1), await connect(c, 2)
        await writer.q("CREATE TABLE lines (ord int, line int, hold_code int, PRIMARY KEY (ord, line))")
        await writer.q("CREATE TABLE shipped (ord int PRIMARY KEY)")
        await writer.q("INSERT INTO lines SELECT o, l, NULL FROM generate_series(1, 50) o, generate_series(1, 3) l")
        if not CONTROL:
            await writer.q("CREATE INDEX ON lines (hold_code)")
        bad = 0
        for order, write in (
            (7, "UPDATE lines SET hold_code = 7 WHERE ord = 7 AND line = 2"),
            (8, "INSERT INTO lines VALUES (8, 4, 8)"),
        ):
            await holder.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
            await holder.q("SELECT count(*) FROM shipped")
            await writer.q(write)
            await holder.q(f"SELECT lease_acquire('lines', {order}, ttl => '1 min')")
            try:
                got = await holder.q(f"SELECT ord, line FROM lines WHERE hold_code = {order}")
                await holder.q(f"INSERT INTO shipped VALUES ({order})")
                await holder.q("COMMIT")
                ok, got = bool(got), f"{got}, and then {holder.tag}"
            except PgError as e:
                ok, got = e.code == "40001", e.code
                await holder.q("ROLLBACK")
            await holder.q("SELECT lease_release()")
            bad |= verdict(f'40001, or the row of "{write}"', got, ok)
        return bad


sys.exit(asyncio.run(main()))
