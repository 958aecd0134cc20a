"""READ COMMITTED cursors are opened one after another beside updates, while their table's owner is stopped with SIGTERM.
Each gives its first row at once, so it cannot start again.
Nothing dies, so all must give the rest. In the control the stop comes later."""

import asyncio
import collections
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
ROWS, READERS = 3000, 60
QUERY = "SELECT id, n, pad FROM t WHERE id BETWEEN 1 AND 3000"


async def update(conn):
    while True:
        await conn.q("UPDATE t SET n = n + 1 WHERE id = 3000")


async def read(conn, delay):
    await asyncio.sleep(delay)
    try:
        first = await conn.q(f"BEGIN; DECLARE c CURSOR FOR {QUERY}; FETCH 1 FROM c")
        await asyncio.sleep(2)
        return len(first + await conn.q("FETCH ALL FROM c"))
    except PgError as error:
        return str(error)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 8 --threads 1", 7) as c:
        rows = f"SELECT g, 1, repeat('x', 200) FROM generate_series(1, {ROWS}) g"
        assert await ask(c, 1, f"CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t {rows}") == []
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
        owner = int(owner)
        writer, *readers = [await connect(c, owner % 7 + 1) for _ in range(READERS + 1)]
        updates = asyncio.create_task(update(writer))
        reads = asyncio.gather(*(read(conn, i / 50) for i, conn in enumerate(readers)))
        await asyncio.sleep(2 if CONTROL else 0.3)
        c.signal(owner, signal.SIGTERM)
        got = collections.Counter(await reads)
        updates.cancel()
        return verdict({ROWS: READERS}, dict(got), got == {ROWS: READERS})


sys.exit(asyncio.run(main()))
