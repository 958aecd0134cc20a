"""Each migration moves one row to a new table, in one transaction. A `pg_dump` taken meanwhile must have each row once.
It can lack the new table and yet show the row's deletion. With CONTROL=1 the tables are made beforehand."""

import asyncio
import os
import re
import sys
import time

from lib import cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
ROWS, DUMPS = 12, 4


async def dump(c, node):
    """The rows in it, or None if it fails."""
    command = await asyncio.create_subprocess_exec("pg_dump", c.url(node), stdout=asyncio.subprocess.PIPE)
    text = (await command.communicate())[0].decode()
    return None if command.returncode else sorted(map(int, re.findall(r"^(\d+)\tparcel$", text, re.MULTILINE)))


async def main(c):
    conn, watcher = await connect(c, 1), await connect(c, 2)
    await conn.q("CREATE TABLE parcels (id int PRIMARY KEY, kind text)")
    await conn.q(f"INSERT INTO parcels SELECT g, 'parcel' FROM generate_series(0, {ROWS - 1}) g")
    for n in range(ROWS):
        create = f"CREATE TABLE done_{n} (LIKE parcels)"
        for statement in [create, "BEGIN"] if CONTROL else ["BEGIN", create]:
            await conn.q(statement)
        await conn.q(f"INSERT INTO done_{n} SELECT * FROM parcels WHERE id = {n}; DELETE FROM parcels WHERE id = {n}")
        dumps = asyncio.gather(*(dump(c, 2 + nth) for nth in range(DUMPS)))
        end = time.monotonic() + 10
        while time.monotonic() < end:
            if await watcher.q("SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_dump'"):
                break
        await conn.q("COMMIT")
        for rows in await dumps:
            if rows not in (None, list(range(ROWS))):
                return verdict(f"rows 0 to {ROWS - 1}", f"exit code 0, and {rows}", False)
    return verdict("every row in every dump", "that", True)


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
