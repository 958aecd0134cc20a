"""Eight REPEATABLE READ transactions are 5 s old, and so kept, when the owner of their table is stopped with SIGTERM. Each
must still read its row, through the flush and the move. The control has four."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

READERS = 4 if os.environ.get("CONTROL") == "1" else 8
READ = "SELECT n FROM t WHERE id = 1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1", 7) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, pad text)") == []
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
        owner = int(owner)
        writer, *readers = [await connect(c, owner % 7 + 1) for _ in range(READERS + 1)]
        await writer.q("INSERT INTO t SELECT g, 0, repeat('x', 1000) FROM generate_series(1, 2200) g")
        expected, got = [], []
        for reader in readers:
            expected.append(await reader.one(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}"))
            await writer.q("UPDATE t SET n = n + 1 WHERE id = 1")
        await asyncio.sleep(5)
        c.signal(owner, signal.SIGTERM)
        assert await asyncio.to_thread(c.procs[owner].wait) == 0
        for reader in readers:
            try:
                got.append(await reader.one(READ))
            except PgError as error:
                got.append(f"ERROR {error.code}")
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
