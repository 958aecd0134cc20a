"""Once INSERT ... SELECT has written its files, one thread of its gateway compares each with all the others. Tiny segments stand in
for 340 GB. The control has segments of the usual size. It needs an idle machine, to write 40,000 files in time."""

import asyncio
import glob
import os
import sys

from lib import ask, cluster, verdict

SEGMENTS = "" if os.environ.get("CONTROL") else "--segment-kib 8"
MADE = "CREATE TABLE copy (id bigint PRIMARY KEY, note text)"
LOAD = "INSERT INTO copy SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 250000) g"


def spent(c):
    fields = open(f"/proc/{c.procs[1].pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def main():
    with cluster(f"{SEGMENTS} --memory-mib 512 --row-cache-mib 16 --threads 2", 6) as c:
        assert await ask(c, 1, MADE) == []
        load, files, written = asyncio.create_task(ask(c, 1, LOAD, 70)), 0, 0
        while not load.done():
            await asyncio.wait([load], timeout=0.25)
            if (now := len(glob.glob(f"{c.root}/node-*/segments/*.parquet"))) > files * 1.01:
                files, written = now, spent(c)
        after = spent(c) - written
        got = f"{after:.1f} after the last of {files} files; the load: {load.result() or 'done'}"
        return verdict(
            f"the gateway spends under {1 + written / 4:.1f} core-seconds, having spent {written:.1f} on writing",
            got,
            load.result() == [] and after < 1 + written / 4,
        )


sys.exit(asyncio.run(main()))
