"""One transaction inserts one and a half million short rows. Its commit keeps the owner from its renewals. On a busy
machine it is taken for dead, and so is each successor that the commit is sent to. The control writes a tenth as many."""

import asyncio
import os
import sys

from lib import Canaries, ask, cluster, takeovers, verdict

ROWS = 150000 if os.environ.get("CONTROL") else 1500000


async def main():
    with cluster("--memory-mib 3000 --row-cache-mib 16 --threads 1") as c:
        await ask(c, 1, "CREATE TABLE t (id bigint PRIMARY KEY, v text); INSERT INTO t VALUES (0, '')")
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        holders = await Canaries(c, "t").start()
        # A larger statement would be a load, and skip the log.
        part = "INSERT INTO t SELECT g + {}, 'x' FROM generate_series(1, 75000) g;"
        insert = f"BEGIN; {' '.join(map(part.format, range(0, ROWS, 75000)))} COMMIT"
        got = await ask(c, owner % 8 + 1, insert, 120) or "saved"
        return verdict(
            "saved, no node is taken for dead, and no renewal takes 200 ms",
            f"{got}; {takeovers(c)} taken for dead; {holders.lost} leases lost; slowest renewal {holders.slowest} s",
            got == "saved" and takeovers(c) == holders.lost == 0 and holders.slowest < 0.2,
        )


sys.exit(asyncio.run(main()))
