"""A load and then `CREATE INDEX CONCURRENTLY` run on node 1, beside updates of the indexed column, while nodes 3 to 8 are
stopped or killed in turn. Both must succeed, no update may wait 5 s, and the index must agree with its table. In the
control no node restarts."""

import asyncio
import itertools
import os
import random
import signal
import sys
import time

from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS = 3500000
INSERT = "INSERT INTO t SELECT n, n * 7919 % 1000003, repeat(md5(n::text), 8) FROM generate_series({}::int8, {}, 2) n"
# A lock under a limit reads through the index however many rows it finds. One that may wait takes a round for each.
LISTED = "SELECT id FROM t WHERE customer < 20000 ORDER BY customer, id LIMIT 999999 FOR SHARE NOWAIT"
WAITING = "SELECT id FROM t WHERE customer < 1000 ORDER BY customer, id LIMIT 999999 FOR SHARE"


async def update(c, node, waits):
    conn = await connect(c, node)
    while True:
        began = time.monotonic()
        try:
            await conn.q(f"UPDATE t SET customer = -{random.randrange(1, 9)} WHERE id = {random.randrange(0, ROWS, 2)}")
        except PgError as error:
            assert error.code in ("40001", "40003"), error
        waits.append(time.monotonic() - began)
        await asyncio.sleep(0.03)


def restart(c, node, how):
    if how == signal.SIGKILL:
        c.kill(node)
    else:
        c.signal(node, how)
        c.procs[node].wait()
        c.reap()
    c.start(node)
    time.sleep(0.3)
    assert not (problems := c.wait_healthy(40)), problems


async def beside_restarts(c, statement):
    began, task = time.monotonic(), asyncio.create_task(ask(c, 1, statement, 170))
    turns = zip(itertools.cycle(range(8, 2, -1)), itertools.cycle([signal.SIGTERM, signal.SIGKILL]))
    while not (await asyncio.wait([task], timeout=1))[0]:
        if os.environ.get("CONTROL") != "1":
            await asyncio.to_thread(restart, c, *next(turns))
    print(f"{statement[:12]} took {time.monotonic() - began:.0f} s")
    return task.result()


async def main():
    with cluster("--memory-mib 2048 --row-cache-mib 64") as c:
        assert await ask(c, 1, "CREATE TABLE t (id bigint PRIMARY KEY, customer int, note text)") == []
        for first in range(0, ROWS, ROWS // 10):
            assert await ask(c, 1, INSERT.format(first, first + ROWS // 10 - 1), 120) == []
        waits = []
        updates = [asyncio.create_task(update(c, 1 + nth % 2, waits)) for nth in range(32)]
        statements = [INSERT.format(1, ROWS), "CREATE INDEX CONCURRENTLY ON t (customer)"]
        got = [await beside_restarts(c, statement) for statement in statements]
        assert all(task.cancel() for task in updates), [task.exception() for task in updates if task.done()]
        await asyncio.sleep(1)
        listed = await ask(c, 1, LISTED)
        stored = await ask(c, 1, "SELECT id FROM t WHERE customer + 0 < 20000 ORDER BY customer + 0, id")
        first = await ask(c, 1, "SELECT id FROM t WHERE customer + 0 < 1000 ORDER BY customer + 0, id")
        assert isinstance(first, list) and await ask(c, 1, WAITING) == first
        if listed != stored:
            print("they differ:", str(listed)[:200], str(stored)[:200], len(listed), len(stored))
        got += [await ask(c, 1, "SELECT count(*) FROM t"), listed == stored, max(waits) < 5]
        print(f"the slowest of {len(waits)} updates took {max(waits):.1f} s")
        expected = [[], [], [[str(ROWS)]], True, True]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
