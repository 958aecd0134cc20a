"""A tablet whose list of segments is larger than its flush threshold flushes for ever, though nobody writes.

Each flush ends by logging the whole list, and that entry counts as growth of the log, so the next flush is due at
once. An idle cluster then writes to its disks as fast as it can. The list has eight whole keys for each segment, so
long keys get there."""

import asyncio
import os
import sys

from lib import ask, cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))


def written(c):
    return sum(int(open(f"/proc/{p.pid}/io").read().split("wchar: ")[1].split()[0]) for p in c.procs.values()) >> 20


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --segment-kib 64 --split-kib 1048576") as c:
        await ask(c, 1, "CREATE TABLE t (k text PRIMARY KEY, v text)")
        row = "{0}, repeat('x', 7800)" if CONTROL else "{0} || repeat('x', 3900), ''"
        for low in range(0, 3000, 1000):
            values = row.format("lpad(g::text, 8, '0')")
            assert await ask(c, 1, f"INSERT INTO t SELECT {values} FROM generate_series({low}, {low + 999}) g") == []
        await asyncio.sleep(25)
        before = written(c)
        await asyncio.sleep(4)
        rate = (written(c) - before) // 4
        return verdict("an idle cluster writes under 5 MiB a second", f"{rate} MiB a second", rate < 5)


sys.exit(asyncio.run(main()))
