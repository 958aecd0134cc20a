"""ALTER TABLE visits a table's tablets one after another, and writers wait meanwhile, though it touches no row.
A small split size gives about 1,000 tablets, a twentieth of what 40 TB have. The control has the usual size."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, connect, verdict

ROWS = 400_000
FLAGS = "--segment-kib 128" + ("" if os.environ.get("CONTROL") else " --split-kib 2")


async def write(c, node, waits):
    conn, n = await connect(c, node), node
    while True:
        began, n = time.monotonic(), (n * 7919 + 1) % ROWS
        await conn.q(f"UPDATE t SET v = v + 1 WHERE id = {n}")
        waits.append(time.monotonic() - began)
        await asyncio.sleep(0.05)


async def main():
    with cluster(FLAGS) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int, note text)") == []
        fill = f"INSERT INTO t SELECT g, 0, repeat('x', 260) FROM generate_series(0, {ROWS}) g"
        assert (got := await ask(c, 1, fill, 20)) == [], got
        await asyncio.sleep(25)
        tablets = (await ask(c, 1, "SELECT count(*) FROM leasegrid.tablets"))[0][0]
        waits, longest = [], []
        writers = [asyncio.create_task(write(c, node, waits)) for node in c.members]
        for n in range(3):
            await asyncio.sleep(1)
            waits.clear()
            if (got := await ask(c, 2, f"BEGIN; ALTER TABLE t ADD COLUMN x{n} int; COMMIT", 10)) != []:
                return verdict(f"a new column on {tablets} tablets", got, False)
            await asyncio.sleep(0.5)
            longest.append(round(max(waits), 2))
        assert not any(writer.done() for writer in writers)
        return verdict(
            f"on {tablets} tablets, writers wait under 0.5 s in one of three tries", longest, min(longest) < 0.5
        )


sys.exit(asyncio.run(main()))
