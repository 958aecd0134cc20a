"""The archive's last round is damaged. As `verify` advises, a new backup is taken, which needs no round. Yet a restore
of the latest moment still fails, and `follow` cannot start.

With CONTROL=1 no file is damaged.
"""

import asyncio
import glob
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive, url = f"{c.root}/archive", f"--url={c.url(1)}"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        cli("archive", "follow", archive, url, timeout=5)
        if not os.environ.get("CONTROL"):
            os.truncate(max(glob.glob(f"{archive}/**/rounds/*.json", recursive=True), key=os.path.basename), 40)
        print(cli("archive", "verify", archive)[1])
        assert (said := cli("archive", "backup", archive, url))[0] == 0, said
        restored = cli("archive", "restore", archive, url, "--table", "t", "--as", "copy")
        followed = cli("archive", "follow", archive, url, timeout=5)
        assert restored[0] == 0, restored
        return verdict("`follow` goes on until it is timed out", followed, followed[0] == 124)


sys.exit(asyncio.run(main()))
