"""A backup goes on if the owner of a table that it has yet to read, and that was written since, dies. In the control,
the table is not written."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from cluster import BIN
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16", 8) as c:
        rows = "SELECT g, repeat(md5(g::text), 30) AS pad FROM generate_series(1, 200000) g"
        assert await ask(c, 1, f"CREATE TABLE large AS {rows}; CREATE TABLE written (n int)", 120) == []
        [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 'written'")
        path, via = f"{c.root}/backup", int(owner) % 8 + 1
        backup = subprocess.Popen([BIN, "backup", path, "--url", c.url(via)], stderr=subprocess.PIPE, text=True)
        try:
            while not os.path.exists(f"{path}/large"):
                assert backup.poll() is None
                time.sleep(0.001)
            backup.send_signal(signal.SIGSTOP)
            assert CONTROL or await ask(c, via, "INSERT INTO written SELECT generate_series(1, 100000)") == []
            # Until a flush, a successor finds the versions in the log.
            await asyncio.sleep(13)
            c.kill(int(owner))
            backup.send_signal(signal.SIGCONT)
            said = backup.communicate(timeout=120)[1]
        finally:
            backup.kill()
        return verdict("it goes on", said or "that", backup.returncode == 0 and "Starting again" not in said)


sys.exit(asyncio.run(main()))
