"""A backup threw away all its tables whenever a node died under a scan, though the snapshot was still there."""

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
        assert await ask(c, 1, "CREATE TABLE early AS SELECT 1 AS id") == []
        rows = "SELECT g, repeat(md5(g::text), 30) AS pad FROM generate_series(1, 500000) g"
        assert await ask(c, 1, f"CREATE TABLE large AS {rows}", 120) == []
        path = f"{c.root}/backup"
        backup = subprocess.Popen([BIN, "backup", path, "--url", c.url(1)], stdout=subprocess.PIPE, text=True)
        try:
            while not os.path.exists(f"{path}/large/00000.parquet"):
                assert backup.poll() is None
                time.sleep(0.001)
            backup.send_signal(signal.SIGSTOP)
            # Only a backup that starts again has this row.
            assert await ask(c, 1, "INSERT INTO early VALUES (2)") == []
            c.kill(*[] if CONTROL else [2, 3])
            backup.send_signal(signal.SIGCONT)
            said = backup.communicate(timeout=120)[0]
        finally:
            backup.kill()
        return verdict("500001 rows", said, " 500001 rows" in said)


sys.exit(asyncio.run(main()))
