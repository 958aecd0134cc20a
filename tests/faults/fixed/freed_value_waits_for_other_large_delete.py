"""Two open DELETEs, each large enough for a load, share no row and no value. A writer wants a value that the first
frees, and should go on once that commits. But it waits for the second too. When that one then updates the writer's
counter, one of them fails with 40P01. In the control the values of the two deletes are not interleaved."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict

ROWS = 110_000
VALUE = "k * 1000000 + 2 * g" if os.environ.get("CONTROL") else "k + 2 * g"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0"
COUNT = "UPDATE counter SET n = n + 1 WHERE id = 1"


async def main(c):
    first, second, writer = [await connect(c, node) for node in (1, 2, 3)]
    await first.q("CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)")
    await first.q("CREATE TABLE events (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)")
    series = f"generate_series(0, 1) k, generate_series(1, {ROWS}) g"
    await first.q(f"INSERT INTO events SELECT k * 1000000 + g, {VALUE}, {VALUE} FROM {series}")
    await first.q("BEGIN; DELETE FROM events WHERE id BETWEEN 1 AND 999999")
    await second.q("BEGIN; DELETE FROM events WHERE id BETWEEN 1000000 AND 1999999")
    write = asyncio.create_task(writer.q(f"BEGIN; {COUNT}; INSERT INTO events VALUES (-1, {2 * ROWS - 10}); COMMIT"))
    for _ in range(200):
        if write.done() or await ask(c, 3, WAITERS) == [["1"]]:
            break
        await asyncio.sleep(0.05)
    await first.q("COMMIT")
    await asyncio.wait([write], timeout=3)
    print("the writer", "has ended" if write.done() else "still waits")
    got = await asyncio.gather(write, second.q(f"{COUNT}; COMMIT"), return_exceptions=True)
    return verdict("both commit: [[], []]", got, got == [[], []])


with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 256", 6) as c:
    sys.exit(asyncio.run(main(c)))
