"""Four times over, 30 readers stay open for 5 s, the owner of their table is stopped with SIGTERM, and they read again and
commit. Never more than 30 are open, so all must be kept. No move may revive the snapshots that have just ended, or
they would fill the tablet's list of 64. In the control 21 s pass between rounds."""

import asyncio
import collections
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

PAUSE = 21 if os.environ.get("CONTROL") == "1" else 0
READ = "SELECT sum(n) FROM t"


async def main():
    with cluster("--memory-mib 384 --row-cache-mib 16 --threads 1", 7) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)")
        await ask(c, 1, "INSERT INTO t SELECT g, 0, repeat('x', 1000) FROM generate_series(1, 3000) g")
        got = collections.Counter()
        for turn in range(4):
            await asyncio.sleep(PAUSE if turn else 0)
            owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
            writer, *readers = [await connect(c, owner % 7 + 1) for _ in range(31)]
            seen = []
            for reader in readers:
                seen.append(await reader.one(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}"))
                await writer.q("UPDATE t SET n = n + 1 WHERE id = 1")
            await writer.q("UPDATE t SET n = n + 1")
            await asyncio.sleep(4.5)
            c.signal(owner, signal.SIGTERM)
            assert await asyncio.to_thread(c.procs[owner].wait) == 0
            for reader, before in zip(readers, seen, strict=True):
                try:
                    got["same" if await reader.one(READ) == before else "changed"] += 1
                except PgError as error:
                    got[error.code] += 1
                await reader.q("COMMIT")
                reader.close()
            c.reap()
            c.start(owner)
            assert not c.wait_healthy(60)
        return verdict({"same": 120}, dict(got), got == {"same": 120})


sys.exit(asyncio.run(main()))
