"""A restore into another, live cluster loses its connections, fails, and drops its tables again. But the backup's
settings of the first database stay, and change answers about other tables. 0.4.0 left none. With CONTROL=1 the
backup has no setting.
"""

import asyncio
import os
import subprocess
import sys
import tempfile

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--memory-mib 400 --row-cache-mib 16"


async def main() -> int:
    with tempfile.TemporaryDirectory() as backup:
        with cluster(FLAGS, 6) as c:
            assert await ask(c, 1, "CREATE TABLE t AS SELECT md5(g::text) FROM generate_series(1, 300000) g") == []
            if not CONTROL:
                assert await ask(c, 1, "ALTER DATABASE leasegrid SET TimeZone = 'Asia/Tokyo'") == []
            assert cli("backup", "--url", c.url(1), backup)[0] == 0
        with cluster(FLAGS, 6) as c:
            assert await ask(c, 1, "CREATE TABLE live AS SELECT timestamptz '2027-03-01 20:00+00' AS at") == []
            with subprocess.Popen([BIN, "restore", "--url", c.url(1), backup, "--highest-token", "0"]) as restore:
                while restore.poll() is None and not await ask(c, 1, "SELECT 1 FROM pg_tables WHERE tablename = 't'"):
                    await asyncio.sleep(0.005)
                await asyncio.sleep(0.03)
                await ask(c, 1, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
            assert restore.returncode, "the restore ended too soon"
            got = await ask(c, 1, "SELECT at::date FROM live")
            return verdict("2027-03-01, as before", got, got == [["2027-03-01"]])


sys.exit(asyncio.run(main()))
