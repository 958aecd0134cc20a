"""After `GRANT ALL` and `REVOKE DELETE`, `pg_dump` names privileges that `GRANT` refuses, so the role gets none.
CONTROL=1 revokes nothing."""

import asyncio
import os
import subprocess
import sys

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    conn, dump = await connect(c, 1), f"{c.root}/dump"
    await conn.q("CREATE ROLE app; CREATE TABLE audit (id int PRIMARY KEY); GRANT ALL ON audit TO app")
    if not CONTROL:
        await conn.q("REVOKE DELETE ON audit FROM app")
    subprocess.run(["pg_dump", "-Fc", "-f", dump, c.url(1)], check=True)
    await conn.q("DROP TABLE audit")
    status = subprocess.run(["pg_restore", "-d", c.url(1), dump]).returncode
    got = (status, await conn.one("SELECT has_table_privilege('app', 'audit', 'SELECT')"))
    return verdict("exit code 0, and a role that may read", got, got == (0, "t"))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
