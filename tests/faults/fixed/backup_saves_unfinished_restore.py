"""A restore is killed, so its table is incomplete and refuses to be read. Yet `backup` saves it as if it were whole,
and `archive restore --table` makes a readable table of it. Each must refuse, or have all rows. CONTROL=1 lets the
restore end.
"""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = "--memory-mib 400 --row-cache-mib 16"


async def main() -> int:
    with cluster(FLAGS, 6) as c:
        url, archive = f"--url={c.url(1)}", f"{c.root}/archive"
        assert await ask(c, 1, "CREATE TABLE t AS SELECT md5(g::text) FROM generate_series(1, 300000) g") == []
        assert await ask(c, 1, "ALTER TABLE t ADD PRIMARY KEY (md5)") == []
        assert cli("backup", url, f"{c.root}/first")[0] == 0
        assert await ask(c, 1, "DROP TABLE t") == []
        with subprocess.Popen([BIN, "restore", url, f"{c.root}/first"]) as restore:
            while restore.poll() is None and not await ask(c, 1, "SELECT 1 FROM pg_tables WHERE tablename = 't'"):
                await asyncio.sleep(0.005)
            if not CONTROL:
                restore.kill()
        leased, read = await ask(c, 1, "SELECT lease_acquire('t', 'key')"), await ask(c, 1, "SELECT count(*) FROM t")
        assert "has not finished" in leased or "has not finished" not in read, (leased, read)
        status, said = cli("backup", url, f"{c.root}/second")
        cli("archive", "backup", url, archive)
        print(cli("archive", "restore", url, archive, "--table", "t", "--as", "u"))
        count = await ask(c, 1, "SELECT count(*) FROM u")
        is_right = (status or "300000 rows" in said) and (isinstance(count, str) or count == [["300000"]])
        return verdict("300000 rows or a refusal, from both", (status, said, count), is_right)


sys.exit(asyncio.run(main()))
