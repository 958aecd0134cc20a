"""A REPEATABLE READ transaction scans a table, another client updates it, and the table's owner is stopped with SIGTERM,
all within 3 s. Nothing dies, so the transaction must read the same again. In the control the snapshot is 5 s old."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
SUM = "SELECT sum(n) FROM t"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1", 7) as c:
        rows = "SELECT g, 1, repeat('x', 200) FROM generate_series(1, 3000) g"
        assert await ask(c, 1, f"CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t {rows}") == []
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
        owner = int(owner)
        reader, writer = await connect(c, owner % 7 + 1), await connect(c, owner % 7 + 1)
        expected = await reader.q(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {SUM}")
        await asyncio.sleep(5 if CONTROL else 0)
        await writer.q("UPDATE t SET n = 2")
        c.signal(owner, signal.SIGTERM)
        assert await asyncio.to_thread(c.procs[owner].wait) == 0
        try:
            got = await reader.q(SUM)
        except PgError as error:
            got = error
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
