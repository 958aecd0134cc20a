"""Three nodes start without their volumes, and the cluster is stopped again to mount them.

No client writes meanwhile. All the original disks are then back, but tablets that began new logs on the empty
directories never open again. With CONTROL=1 only one of the disks is brought back.
"""

import asyncio
import os
import shutil
import sys

from lib import cluster, connect, verdict
from pg import PgError

ROWS, THREE = 80_000, (6, 7, 8)


async def main():
    with cluster("--memory-mib 256 --threads 1 --split-kib 256 --segment-kib 128") as c:
        db = await connect(c, 1)
        await db.q("CREATE TABLE t (id int PRIMARY KEY, note text)")
        await db.q(f"INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, {ROWS}) g")
        await asyncio.sleep(4)
        assert not c.wait_healthy(30)

        c.kill(*c.members)
        for node in THREE:
            os.rename(c.dir(node), c.dir(node) + ".volume")
        for node in c.members:
            c.start(node)
        await asyncio.sleep(40)  # Long enough for some tablets to change owners.
        print("without their volumes:", c.wait_healthy(1))

        returned = THREE[:1] if os.environ.get("CONTROL") else THREE
        c.kill(*c.members)
        for node in returned:
            shutil.rmtree(c.dir(node))
            os.rename(c.dir(node) + ".volume", c.dir(node))
        for node in c.members:
            c.start(node)
        problems = c.wait_healthy(30)
        try:
            db = await connect(c, 1)
            rows = await asyncio.wait_for(db.one("SELECT count(note) FROM t"), 15)
        except (PgError, TimeoutError) as error:
            rows = repr(error)
        return verdict(
            f"healthy, {ROWS} rows", f"{problems or 'healthy'}, {rows} rows", not problems and rows == str(ROWS)
        )


sys.exit(asyncio.run(main()))
