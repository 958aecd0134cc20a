"""Adding a column with a long constant default makes a later compaction abort the tablet's owner, and then each
successor.

ADD COLUMN with a default of up to 4 KiB touches no rows. The next compaction spells the default out for a whole
stored file at once. A file of narrow rows holds over 550,000 of them, so the column passes 2 GiB, Arrow panics, and
the node aborts. The next owner starts the same compaction ten seconds later, until too few nodes are left to take
any write."""

import asyncio
import os
import re
import sys
import time

from lib import ask, cluster, connect, verdict

CONTROL = bool(os.environ.get("CONTROL"))
ROWS = int(os.environ.get("ROWS", 2_800_000))
# A larger split size only saves loading more rows: with the defaults, a table of 24 million rows does the same.
FLAGS = os.environ.get("FLAGS", "--split-kib 1048576")


async def delete(x, rest):
    for low in range(0, ROWS, 400_000):
        await x.q(f"DELETE FROM t WHERE k % 20 = {rest} AND k + 0 >= {low} AND k + 0 < {low + 400_000}")


async def main():
    with cluster(f"--memory-mib 512 --row-cache-mib 16 {FLAGS}") as c:
        x = await connect(c, 1)
        await x.q("CREATE TABLE other (k int PRIMARY KEY)")
        await x.q("CREATE TABLE t (k int PRIMARY KEY)")
        await x.q("COPY t FROM STDIN", ("\n".join(map(str, range(ROWS))) + "\n").encode())
        await delete(x, 1)
        await asyncio.sleep(18)  # a quiet tablet flushes and compacts, which leaves full segments
        await x.q(f"ALTER TABLE t ADD COLUMN note text DEFAULT repeat('x', {4 if CONTROL else 4000})")
        await delete(x, 2)
        x.close()

        start = time.monotonic()
        while len(c.exits) < 3 and time.monotonic() - start < (70 if c.exits else 30):
            await asyncio.sleep(0.5)
            c.reap()
        for node, code, _ in c.exits:
            panic = re.search(r"panicked at .*\n(.*)", open(f"{c.root}/node-{node}.log", errors="replace").read())
            print(f"node {node} exited with {code}: {panic and panic[1]}")
        write = await ask(c, c.running()[0], "INSERT INTO other VALUES (1) RETURNING k", 10)
        got = f"{len(c.running())} nodes run; a write to another table gives {write}"
        return verdict(
            "8 nodes run; a write to another table gives [['1']]", got, len(c.running()) == 8 and write == [["1"]]
        )


sys.exit(asyncio.run(main()))
