"""A commit over N tablets sends each of them the list of all N, and each logs it and keeps it. So an ALTER TABLE ..
ADD COLUMN, which "touches no rows", costs N * N * key size in memory and in the journals, outside every budget.
Here the table has 8 MB and some hundreds of tablets (--split-kib 1; keys of 1 kB make up for the 20,000 tablets of
docs/scaling.md). The control has the same rows in a few."""

import asyncio
import os
import sys
import time

from lib import ask, cluster, connect, memory, verdict

BUDGET, CAP = 256, 1400  # MiB. A node that passes CAP is killed, to spare the machine.
FLAGS = "" if os.environ.get("CONTROL") else "--split-kib 1"


def written(c):
    return (
        sum(int(open(f"/proc/{p.pid}/io").read().split("write_bytes:")[1].split()[0]) for p in c.procs.values()) >> 20
    )


async def main():
    with cluster(f"--memory-mib {BUDGET} --row-cache-mib 8 --threads 1 --segment-kib 64 {FLAGS}") as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (k text PRIMARY KEY)")
        await conn.q("COPY t FROM STDIN", b"".join(sorted(os.urandom(500).hex().encode() + b"\n" for _ in range(8000))))
        counts = []
        while len(counts) < 5 or len(set(counts[-4:])) > 1 and len(counts) < 25:  # until it has stopped splitting
            await asyncio.sleep(2)
            counts.append((await ask(c, 1, "SELECT count(*) FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        before, disk, began = memory(c), written(c), time.monotonic()
        alter = asyncio.ensure_future(ask(c, 1, "BEGIN; ALTER TABLE t ADD COLUMN z int; COMMIT", 40))
        peak = dict(before)
        while not alter.done() and written(c) - disk < 3000 and max(peak.values()) < CAP:
            peak.update({i: max(mib, peak[i]) for i, mib in memory(c).items()})
            await asyncio.sleep(0.05)
        got, grew = (
            alter.done() and (alter.result() or "done") or "not finished",
            {i: peak[i] - before[i] for i in peak},
        )
        print(
            f"{counts[-1]} tablets; ALTER: {got} after {time.monotonic() - began:.1f} s; {written(c) - disk} MiB written to disks; nodes grew by {grew} MiB"
        )
        return verdict(
            f"done, and no node grows by its whole budget of {BUDGET} MiB",
            f"{got}; {max(grew.values())} MiB",
            got == "done" and max(grew.values()) < BUDGET,
        )


sys.exit(asyncio.run(main()))
