"""An operator notes `leasegrid_clock(0)` after a write was acknowledged, through a node that has been paused. The
reading is seconds old, so `archive restore --to-clock` lacks that write. With CONTROL=1 no node is paused."""

import asyncio
import os
import signal
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    url, archive, operator = f"--url={c.url(1)}", f"{c.root}/archive", await connect(c, 8)
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    with subprocess.Popen([BIN, "archive", "follow", url, archive], stdout=subprocess.PIPE, text=True) as follow:
        try:
            assert any("Saved" in line for line in follow.stdout)
            await operator.q("SELECT leasegrid_clock(0)")
            if not CONTROL:
                c.signal(8, signal.SIGSTOP)
            await asyncio.sleep(6)
            assert await ask(c, 1, "INSERT INTO t VALUES (1)") == []
            reading = asyncio.create_task(operator.one("SELECT leasegrid_clock(0)"))
            await asyncio.sleep(0.05)
            c.signal(8, signal.SIGCONT)
            clock = await reading
            await asyncio.sleep(8)
        finally:
            follow.kill()
    print(cli("archive", "restore", url, archive, "--to-clock", clock, "--table", "t", "--as", "u"))
    got = await ask(c, 1, "SELECT id FROM u")
    return verdict("the row that was saved before the clock was asked for", got, got == [["1"]])


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
