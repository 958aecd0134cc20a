"""A cluster is put back on old disks, and restores its own backup. `pg_xact_status` calls a restored commit aborted.

With CONTROL=1 it keeps its disks.
"""

import asyncio
import os
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:

        def restart(meanwhile) -> None:
            c.stop()
            for node in c.members:
                meanwhile(c.dir(node))
            for node in c.members:
                c.start(node)
            assert not (problems := c.wait_healthy(60)), problems

        def go_back(disk: str) -> None:
            if not os.environ.get("CONTROL"):
                shutil.rmtree(disk)
                os.rename(disk + ".old", disk)

        backup, url = f"{c.root}/backup", f"--url={c.url(1)}"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        restart(lambda disk: shutil.copytree(disk, disk + ".old"))
        [[id]] = await ask(c, 1, "BEGIN; SELECT pg_current_xact_id(); INSERT INTO t VALUES (1); COMMIT")
        assert (said := cli("backup", backup, url))[0] == 0, said
        restart(go_back)
        assert await ask(c, 1, "DROP TABLE t") == []
        assert (said := cli("restore", backup, url, "--highest-token", 0))[0] == 0, said
        assert await ask(c, 1, "SELECT id FROM t") == [["1"]]
        got = await ask(c, 1, f"SELECT pg_xact_status('{id}')")
        return verdict("committed or NULL, as its row is there", got, got in ([["committed"]], [[None]]))


sys.exit(asyncio.run(main()))
