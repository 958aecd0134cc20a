"""`archive backup` saves the tables of an unfinished restore, which `backup` refuses. `prune` then deletes the last
backup that has their rows, and `archive restore` succeeds with unusable tables. CONTROL=1 lets the restore end."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
NAMES = [f"t{n}" for n in range(10)]


async def main(c):
    conn, url, backup, archive = await connect(c, 1), f"--url={c.url(1)}", f"{c.root}/backup", f"{c.root}/archive"
    for name in NAMES:
        await conn.q(f"CREATE TABLE {name} AS SELECT generate_series(1, 5000) AS id")
    assert cli("backup", url, backup)[0] == 0
    assert cli("archive", "backup", url, archive)[0] == 0
    await conn.q(f"DROP TABLE {', '.join(NAMES)}")
    with subprocess.Popen([BIN, "restore", url, backup]) as restore:
        while not await conn.q("SELECT 1 FROM pg_class WHERE relname = 't0'"):
            assert restore.poll() is None
        if not CONTROL:
            restore.kill()
    print(cli("archive", "backup", url, archive), cli("archive", "prune", archive, "--keep", 1))
    await conn.q(f"DROP TABLE {', '.join(NAMES)}")
    print(cli("archive", "restore", url, archive, "--highest-token", 0))
    got = await ask(c, 1, "SELECT count(*) FROM t9")
    return verdict("5000 rows", got, got == [["5000"]])


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
