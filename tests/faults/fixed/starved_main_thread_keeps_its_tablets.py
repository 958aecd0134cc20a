"""A node whose main thread alone loses 110 ms at each poll must be set aside, or writes to its tablets stay slow. The
control loses no time. Needs cc."""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"
# Delays the polls of a thread whose id names a file in $STARVED.
STARVE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <unistd.h>
int epoll_wait(int poll, struct epoll_event *events, int most, int timeout) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("STARVED"), gettid());
    if (!access(path, F_OK)) usleep(110000);
    return epoll_pwait(poll, events, most, timeout, 0);
}
"""


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)") == []
    owner = int((await ask(c, 1, OWNER))[0][0])
    db = await connect(c, owner % 8 + 1)
    if not CONTROL:
        threads = Path(f"/proc/{c.procs[owner].pid}/task").iterdir()
        [core] = [thread.name for thread in threads if (thread / "comm").read_text() == "core\n"]
        Path(work.name, core).touch()
    await asyncio.sleep(15)
    began = time.monotonic()
    for _ in range(10):
        await db.q("UPDATE t SET n = n + 1 WHERE id = 1")
    each, now = (time.monotonic() - began) / 10, int(await db.one(OWNER))
    return verdict(
        f"quick updates, or another owner than {owner}", f"{each:.3f} s each at {now}", each < 0.1 or now != owner
    )


work = tempfile.TemporaryDirectory()
library = f"{work.name}/starve.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=STARVE.encode(), check=True)
os.environ.update(LD_PRELOAD=library, STARVED=work.name)
with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
    sys.exit(asyncio.run(main(c)))
