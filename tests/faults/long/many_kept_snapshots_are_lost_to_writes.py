"""Sixty REPEATABLE READ transactions are 5 s old, and so kept, before heavy writes begin. No node fails. Each must still
read its row, though the owner is short of memory. The control has four transactions."""

import asyncio
import os
import sys
from collections import Counter

from lib import ask, cluster, connect, verdict
from pg import PgError

READERS = 4 if os.environ.get("CONTROL") == "1" else 60
READ = "SELECT n FROM t WHERE id = 100"


async def write(c, key):
    conn = await connect(c, 1)
    while True:
        await conn.q(f"UPDATE t SET pad = repeat('y', 500000) WHERE id = {key}")


async def main():
    with cluster("--memory-mib 128 --row-cache-mib 8 --threads 1", 6) as c:
        readers, writer = [await connect(c, 2) for _ in range(READERS)], await connect(c, 1)
        rows = "SELECT g, 0, md5(g::text) FROM generate_series(0, 20000) g"
        assert await ask(c, 1, f"CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t {rows}") == []
        seen = []
        for reader in readers:
            seen.append(await reader.q(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ}"))
            await writer.q("UPDATE t SET n = n + 1 WHERE id = 100")
        await asyncio.sleep(5)
        writers = [asyncio.create_task(write(c, key)) for key in range(8)]
        await asyncio.sleep(12)
        got = Counter()
        for reader, before in zip(readers, seen, strict=True):
            try:
                got["the same" if await reader.q(READ) == before else "another row"] += 1
            except PgError as error:
                got[error.code] += 1
        for task in writers:
            task.cancel()
        return verdict({"the same": READERS}, dict(got), got["the same"] == READERS)


sys.exit(asyncio.run(main()))
