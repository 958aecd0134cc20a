"""An insert waits behind LOCK TABLE, whose holder calls `setval(max)`. It must draw its serial value anew even if the
holder's node then dies. In the control the holder rolls back, which does not undo a `setval` either."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 1, "CREATE TABLE t (n serial, v int); INSERT INTO t (v) VALUES (1), (2)")
        owners = {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        dies, other = [n for n in reversed(c.members) if n not in owners][:2]
        holder, writer, watcher = await connect(c, dies), await connect(c, other), await connect(c, other)
        await holder.q("BEGIN; LOCK TABLE t")
        insert = asyncio.create_task(writer.q("INSERT INTO t (v) VALUES (3)"))
        while not await watcher.q("SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"):
            assert not insert.done(), "the insert was meant to wait"
            await asyncio.sleep(0.05)
        await holder.q("SELECT setval('t_n_seq', (SELECT max(n) FROM t))")
        if CONTROL:
            await holder.q("ROLLBACK")
        else:
            c.kill(dies)
        await insert
        await writer.q("INSERT INTO t (v) VALUES (4)")
        got = [n for [n] in await writer.q("SELECT n FROM t ORDER BY v")]
        return verdict("four different values", got, len(set(got)) == 4)


sys.exit(asyncio.run(main()))
