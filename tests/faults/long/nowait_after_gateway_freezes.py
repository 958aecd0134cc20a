"""A node freezes just after it has answered a `COMMIT` of several tablets. `NOWAIT` must find the committed rows free,
though their owners have to settle the transaction among themselves. In the control another node commits."""

import asyncio
import os
import signal
import sys
import time

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = ["a", "b", "c", "d"]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        for name in TABLES:
            assert (
                await ask(c, 1, f"CREATE TABLE {name} (k int PRIMARY KEY, v int); INSERT INTO {name} VALUES (1, 0)")
                == []
            )
        for _ in range(10):
            owners = {int(owner) for [owner] in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
            dying, other = [i for i in reversed(c.members) if i not in owners][:2]
            writer = await connect(c, other if CONTROL else dying)
            await writer.q("BEGIN; " + "; ".join(f"UPDATE {name} SET v = v + 1 WHERE k = 1" for name in TABLES))
            await writer.q("COMMIT")
            c.signal(dying, signal.SIGSTOP)
            began = time.monotonic()
            got = [await ask(c, other, f"SELECT k FROM {name} WHERE k = 1 FOR UPDATE NOWAIT") for name in TABLES]
            writer.close()
            if held := [answer for answer in got if "55P03" in answer]:
                return verdict("no row is held", f"{held} within {time.monotonic() - began:.1f} s", False)
            c.kill(dying)
            c.start(dying)
            assert not (problems := c.wait_healthy(60)), problems
        return verdict("no row is held", "that", True)


sys.exit(asyncio.run(main()))
