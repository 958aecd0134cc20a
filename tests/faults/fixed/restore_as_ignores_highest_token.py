"""In the archive's own cluster, `archive restore --table t --as copy --highest-token N` silently ignores N. Once the
copy has taken the table's place, its tokens are below the N that the operator gave.

With CONTROL=1 the table is restored under its own name.
"""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

NAME, HOUR = "t" if os.environ.get("CONTROL") else "copy", 3_600_000_000 << 12


async def main() -> int:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive, url, acquire = f"{c.root}/archive", f"--url={c.url(1)}", "SELECT lease_acquire('t', 1)"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        assert (said := cli("archive", "backup", archive, url))[0] == 0, said
        # As a cluster that has stood in for this one would have issued.
        highest = int((await ask(c, 1, "SELECT leasegrid_clock(0)"))[0][0]) + HOUR
        assert await ask(c, 1, "DROP TABLE t") == []
        code, said = cli("archive", "restore", archive, url, "--table", "t", "--as", NAME, "--highest-token", highest)
        assert code == 0, said
        assert await ask(c, 1, "ALTER TABLE IF EXISTS copy RENAME TO t") == []
        token = int((await ask(c, 1, acquire))[0][0])
        return verdict(f"a token above {highest}", token, token > highest)


sys.exit(asyncio.run(main()))
