"""`pg_restore -j` must load a table that has `require_lease`, as it does without `-j`, which CONTROL=1 leaves out."""

import asyncio
import os
import subprocess
import sys

from lib import ask, cluster, verdict

JOBS = 1 if os.environ.get("CONTROL") == "1" else 2


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
    assert await ask(c, 1, "ALTER TABLE t SET (require_lease = true)") == []
    subprocess.run(["pg_dump", "-Fc", "-f", f"{c.root}/dump", c.url(1)], check=True, timeout=60)
    assert await ask(c, 1, "DROP TABLE t") == []
    subprocess.run(["pg_restore", f"-j{JOBS}", "-d", c.url(1), f"{c.root}/dump"], check=False, timeout=60)
    got = await ask(c, 1, "TABLE t")
    return verdict([["1"]], got, got == [["1"]])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
