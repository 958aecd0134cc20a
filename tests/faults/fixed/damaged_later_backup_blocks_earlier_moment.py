"""The manifest of backup 2 is damaged. A moment before that backup needs nothing of it and `list` offers it, so it must
restore. CONTROL=1 damages nothing."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    url, archive = f"--url={c.url(1)}", f"{c.root}/archive"
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    with subprocess.Popen([BIN, "archive", "follow", url, archive], stdout=subprocess.PIPE, text=True) as follow:
        try:
            assert any("Saved" in line for line in follow.stdout)
            assert await ask(c, 1, "INSERT INTO t VALUES (1)") == []
            [[clock]] = await ask(c, 1, "SELECT leasegrid_clock(0)")
            assert await ask(c, 1, "DELETE FROM t") == []
            assert cli("archive", "backup", url, archive)[0] == 0
            if not CONTROL:
                os.truncate(f"{archive}/backups/000002.json", 100)
            # As `verify` advises.
            assert cli("archive", "backup", url, archive)[0] == 0
            await asyncio.sleep(7)
        finally:
            follow.kill()
    print(cli("archive", "list", archive)[1])
    print(cli("archive", "restore", url, archive, "--to-clock", clock, "--table", "t", "--as", "u")[1])
    got = await ask(c, 1, "SELECT id FROM u")
    return verdict("the deleted row", got, got == [["1"]])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
