"""A client that hangs up behind a waiting statement loses its rows, however much it has sent ahead. One that stays gets
all its answers. In the control each has sent 1 kB ahead."""

import asyncio
import os
import sys

from lib import ask, connect, verdict
from shared import shared_cluster

# More than the node reads ahead, and more than the sockets between the two hold.
AHEAD = [1, 1] if os.environ.get("CONTROL") == "1" else [100, 20_000]


async def main():
    with shared_cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 6) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 4), 0")
        rival = await connect(c, 1)
        await rival.q("BEGIN; UPDATE t SET v = 1 WHERE id = 1")

        async def stuck(row, kilobytes):
            conn = await connect(c, 2)
            await conn.q(f"BEGIN; UPDATE t SET v = 2 WHERE id = {row}")
            conn.send("UPDATE t SET v = 2 WHERE id = 1")
            for _ in range(kilobytes):
                conn.send("SELECT 1 -- " + "x" * 1000)
            return conn

        staying, *dying = [await stuck(row, kilobytes) for row, kilobytes in enumerate([AHEAD[0], *AHEAD], 2)]
        await asyncio.sleep(0.5)
        for conn in dying:
            conn.w.transport.abort()
        freed = await ask(c, 3, "SET lock_timeout = '25s'; SELECT v FROM t WHERE id IN (3, 4) FOR UPDATE")
        await rival.q("ROLLBACK")
        # Each call returns the oldest answer that is still owed.
        answers = [await staying.q("") for _ in range(1 + AHEAD[0])]
        got = freed, answers == [[]] + [[["1"]]] * AHEAD[0]
        return verdict("rows 3 and 4 are free, and the third client is answered", got, got == ([["0"]] * 2, True))


sys.exit(asyncio.run(main()))
