"""A REPEATABLE READ block must not see a write that began after its first statement was answered.

Nodes' clocks differ most just after a leap, so a node restarts again and again beside the blocks. CONTROL=1 has each
block read the row first, which takes its owner's clock past the snapshot."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

FIRST = "SELECT n FROM t{} WHERE id = 1" if os.environ.get("CONTROL") == "1" else "SELECT 1"
TABLES, RESTARTS = 5, 4


async def probe(c, table, nodes, seen):
    reader, writer = [await connect(c, node) for node in nodes]
    while True:
        try:
            await reader.q(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {FIRST.format(table)}")
            later = await writer.one(f"UPDATE t{table} SET n = n + 1 WHERE id = 1 RETURNING n")
            seen.append(await reader.one(f"SELECT n FROM t{table} WHERE id = 1") == later)
        except PgError as error:
            assert error.code in ("72000", "40001", "40003"), error
        await reader.q("ROLLBACK")


async def main(c):
    admin, seen = await connect(c, 1), []
    for table in range(TABLES):
        await admin.q(f"CREATE TABLE t{table} (id int PRIMARY KEY, n int); INSERT INTO t{table} VALUES (1, 0)")
    probes = [asyncio.create_task(probe(c, n, (1 + n, 1 + (n + 1) % TABLES), seen)) for n in range(TABLES)]
    for _ in range(RESTARTS):
        c.kill(6)
        c.start(6)
        await asyncio.sleep(1.5)
    assert not any(task.done() and task.result() for task in probes)
    return verdict("none", f"{sum(seen)} of {len(seen)} blocks saw the later write", seen and not any(seen))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
