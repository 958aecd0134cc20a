"""One disk of eight hangs, while its process runs on. Scans and `backup` must go round it, and `status` must not say healthy until
it answers again. In the control the whole process hangs instead."""

import asyncio
import glob
import os
import signal
import sys
import time

from cluster import cli
from hung_disk import prepare_to_hang
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --segment-kib 1024") as c:
        assert await ask(c, 1, "CREATE TABLE t AS SELECT g, md5(g::text) v FROM generate_series(1, 200000) g") == []
        files = {i: glob.glob(f"{c.dir(i)}/segments/*.parquet") for i in c.members}
        # A voter whose disk hangs may fall silent, and then nobody asks it.
        others = [node["id"] for node in c.status(1)["nodes"] if not node["voter"]]
        sick = max(others, key=lambda i: sum(map(os.path.getsize, files[i])))
        hung, via = prepare_to_hang(c, sick), sick % 8 + 1
        if CONTROL:
            c.signal(sick, signal.SIGSTOP)
        else:
            hung.touch()
        assert await ask(c, via, "CREATE TABLE other AS SELECT 1") == []
        # Now and then the kernel's read-ahead brings every page, so that no read waits for the disk.
        for attempt in range(10):
            # Nothing of the table is in the page cache, as after a scrub of a large store.
            for name in files[sick]:
                with open(name) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            backup = ["backup", f"{c.root}/backup-{attempt}", "--url", c.url(via)]
            rows, (code, _) = await asyncio.gather(
                ask(c, via, "SELECT count(DISTINCT v) FROM t", 30), asyncio.to_thread(cli, *backup, timeout=30)
            )
            got = [rows, code]
            if CONTROL or got != [[["200000"]], 0]:
                break
        if not CONTROL:
            # Scans go round the disk long before it has been silent for the 5 s after which `status` must name it.
            time.sleep(5)
            got.append("whose disk answers no reads" in str(c.status(via)["problems"]))
            hung.unlink()
            assert not (problems := c.wait_healthy(60)), problems
        expected = [[["200000"]], 0, True][: len(got)]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
