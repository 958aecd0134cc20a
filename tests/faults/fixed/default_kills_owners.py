"""Adding a column with a constant default of up to 4 KiB touches no rows. But the next flush or compaction spells
the default out for 100,000s of rows at once, outside any memory budget. After an ALTER TABLE on a table of under 1
MB its owner takes gigabytes, with no client connected. When it is killed for that, the next owner does the same."""

import asyncio
import os
import sys
import time

from lib import cluster, connect, memory, verdict

CONTROL = os.environ.get("CONTROL") == "1"
CAP = 2000  # MiB, as a container's limit would be, and to spare the machine


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 32", 8) as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE t (id int PRIMARY KEY)")
        default = "x" * (4 if CONTROL else 4000)
        await conn.q("INSERT INTO t SELECT generate_series(1, 50000)")
        await conn.q("ALTER TABLE t " + ", ".join(f"ADD COLUMN c{i} text DEFAULT '{default}'" for i in range(16)))
        conn.close()
        peak, killed, end = 0, [], time.monotonic() + 70
        while time.monotonic() < end and len(killed) < 3:
            try:
                now = memory(c)
            except (OSError, IndexError):
                continue
            peak = max(peak, *now.values())
            for i in [i for i in now if now[i] > CAP]:
                killed.append(i)
                c.kill(i)
                c.start(i)
            await asyncio.sleep(0.02)
        return verdict(
            "no node exits, and none passes 1,000 MiB (budget 256)",
            f"exits {[e[:2] for e in c.exits]}, peak {peak} MiB, nodes killed in turn at {CAP} MiB: {killed}",
            not c.exits and peak < 1000,
        )


sys.exit(asyncio.run(main()))
