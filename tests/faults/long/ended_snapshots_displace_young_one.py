"""Short REPEATABLE READ transactions come and go on four connections. Beside them 24 readers stay open for 0.6 s each, and
their table is written and moved by `drain`. Nothing dies, and never 64 snapshots are live, so no reader may fail: those that
have just ended must not take the 64 places. In the control the short ones are READ COMMITTED."""

import asyncio
import collections
import os
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict
from pg import PgError

LEVEL = "READ COMMITTED" if os.environ.get("CONTROL") == "1" else "REPEATABLE READ"
READ, READERS, LIFE = "SELECT n FROM t WHERE k = 1", 24, 0.6
seen = collections.Counter()


async def short(c):
    conn = await connect(c, 2)
    while True:
        await conn.q(f"BEGIN ISOLATION LEVEL {LEVEL}; SELECT * FROM other WHERE k = 1; COMMIT;" * 50)
        seen["short"] += 50


async def write(c):
    conn = await connect(c, 1)
    while True:
        await conn.q("UPDATE t SET n = n + 1, pad = repeat('x', 20000) WHERE k = 1")
        await asyncio.sleep(0.005)


async def read(c, nth):
    conn = await connect(c, 2)
    await asyncio.sleep(LIFE * nth / READERS)
    while True:
        try:
            first = await conn.q(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}")
            await asyncio.sleep(LIFE)
            seen["same" if await conn.q(READ) == first else "wrong"] += 1
        except PgError as error:
            seen[error.code] += 1
        await conn.q("ROLLBACK")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 8) as c:
        tables = "CREATE TABLE t (k int PRIMARY KEY, n int, pad text); CREATE TABLE other (k int PRIMARY KEY)"
        assert await ask(c, 1, f"{tables}; INSERT INTO t VALUES (1, 0)") == []
        clients = [write(c), *(short(c) for _ in range(4)), *(read(c, nth) for nth in range(READERS))]
        tasks = [asyncio.create_task(client) for client in clients]
        while seen["moves"] < 15 and not seen["72000"]:
            await asyncio.sleep(1)
            [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
            await asyncio.to_thread(cli, "drain", owner, "--no-wait", "--dir", c.dir(1))
            await asyncio.sleep(1)
            await asyncio.to_thread(cli, "drain", "--cancel", owner, "--dir", c.dir(1))
            seen["moves"] += 1
        assert not any(task.done() for task in tasks), tasks
        return verdict("every reader reads the same again", dict(+seen), set(+seen) == {"short", "same", "moves"})


sys.exit(asyncio.run(main()))
