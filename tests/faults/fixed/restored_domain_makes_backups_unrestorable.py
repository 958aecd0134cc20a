"""`archive restore --table` brings back a domain, and its enum under a new number. Every later `leasegrid backup`
succeeds, and none can be restored, since it creates the domain before the enum.

With CONTROL=1 the enum was dropped and not renamed, so it keeps its number.
"""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive, backup, url = f"{c.root}/archive", f"{c.root}/backup", f"--url={c.url(1)}"
        assert await ask(c, 1, "CREATE TYPE stage AS ENUM ('open'); CREATE DOMAIN known AS stage NOT NULL") == []
        assert await ask(c, 1, "CREATE TABLE t (s known); INSERT INTO t VALUES ('open')") == []
        assert (said := cli("archive", "backup", archive, url))[0] == 0, said
        away = "DROP TYPE stage" if os.environ.get("CONTROL") else "ALTER TYPE stage RENAME TO phase"
        assert await ask(c, 1, f"DROP TABLE t; DROP DOMAIN known; {away}") == []
        assert (said := cli("archive", "restore", archive, url, "--table", "t", "--highest-token", 0))[0] == 0, said
        assert (said := cli("backup", backup, url))[0] == 0, said
        assert await ask(c, 1, "DROP SCHEMA public CASCADE; CREATE SCHEMA public") == []
        print(cli("restore", backup, url)[1])
        got = await ask(c, 1, "SELECT * FROM t")
        return verdict([["open"]], got, got == [["open"]])


sys.exit(asyncio.run(main()))
