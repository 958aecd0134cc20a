"""1,000 sessions of one node each read the same row of 1 MB at once (only its length goes to the client). The owner
answers them all without waiting for the link, passes 512 MiB queued for that node, and drops the connection. The
node dials again and repeats every read, so the owner drops it again, dozens of times, and often not one answer gets
through. After 20 s the reads fail with 58000 on a cluster that has had no fault, and meanwhile everything else
between the two nodes, renewals included, is cut off with them."""

import asyncio
import os
import resource
import sys
import time

from lib import Canaries, ask, cluster, connect, takeovers, verdict
from pg import PgError

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
READERS = int(os.environ.get("READERS", 1000))
AT_ONCE = 100 if os.environ.get("CONTROL") == "1" else READERS


async def main():
    with cluster("--memory-mib 4096 --threads 2") as c:
        await ask(
            c, 1, "CREATE TABLE docs (k int PRIMARY KEY, v text); INSERT INTO docs VALUES (1, repeat('x', 1000000))"
        )
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 'docs'"))[0][0])
        gateway = (owner + 3) % 8 + 1
        readers, turn, answers = [await connect(c, gateway) for _ in range(READERS)], asyncio.Semaphore(AT_ONCE), {}
        holders = await Canaries(c, "docs").start()

        async def read(conn):
            async with turn:
                try:
                    answer = await conn.one("SELECT length(v) FROM docs WHERE k = 1")
                except PgError as e:
                    answer = str(e)
            answers[answer] = answers.get(answer, 0) + 1

        began = time.monotonic()
        await asyncio.wait([asyncio.create_task(read(conn)) for conn in readers], timeout=80)
        drops = sum(open(f"{c.root}/node-{i}.log").read().count("512 MiB are queued") for i in c.members)
        print(
            f"after {time.monotonic() - began:.0f} s: connections dropped {drops}, nodes taken for dead {takeovers(c)}, "
            f"slowest renewal {holders.slowest} s, leases lost {holders.lost}, load average {os.getloadavg()[0]:.0f}"
        )
        # To refuse some for want of memory would be fine.
        ok = sum(n for answer, n in answers.items() if answer == "1000000" or answer.startswith("53")) == READERS
        return verdict({"1000000": READERS}, answers, ok)


sys.exit(asyncio.run(main()))
