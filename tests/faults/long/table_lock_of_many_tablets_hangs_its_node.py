"""While writers queue behind it, LOCK TABLE of about 1,500 tablets must end, and its node must stay small and up.
40 TB have 20,000 tablets. The control has the usual split size."""

import asyncio
import contextlib
import os
import sys
import time

from lib import ask, cluster, connect, memory, takeovers, verdict, watched
from pg import PgError

FLAGS = "--segment-kib 128" + ("" if os.environ.get("CONTROL") else " --split-kib 1")


async def write(conn, n):
    await asyncio.sleep(0.02 + n / 200)
    with contextlib.suppress(PgError):
        await conn.q(f"UPDATE t SET v = v + 1 WHERE id = {n * 104729 % 450000}")


async def lock(c, steps):
    conn, others = await connect(c, 2), [await connect(c, 1 + n % 8) for n in range(256)]
    _writers = [asyncio.create_task(write(other, n)) for n, other in enumerate(others)]
    for step in "BEGIN", "LOCK TABLE t", "COMMIT":
        began = time.monotonic()
        try:
            await asyncio.wait_for(conn.q(step), 15)
        except (PgError, TimeoutError) as error:
            return steps.append(f"{step} failed after {time.monotonic() - began:.1f} s: {error!r:.80}")
        steps.append(f"{step} {time.monotonic() - began:.1f} s")
    return True


async def main():
    with cluster(FLAGS) as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int, note text)") == []
        fill = "INSERT INTO t SELECT g, 0, repeat('x', 260) FROM generate_series(0, 450000) g"
        assert (got := await ask(c, 1, fill, 20)) == [], got
        await asyncio.sleep(25)
        tablets = (await ask(c, 1, "SELECT count(*) FROM leasegrid.tablets"))[0][0]
        steps, before, down = [], max(memory(c).values()), takeovers(c)
        ended, peak = await watched(c, lock(c, steps), cap=before + 1000)
        grown, down = peak - before, takeovers(c) - down
        got = f"{steps}; {grown} MiB more; {down} taken for dead"
        return verdict(
            f"on {tablets} tablets it commits, in under 200 MiB, and no node is taken for dead",
            got,
            ended and grown < 200 and not down,
        )


sys.exit(asyncio.run(main()))
