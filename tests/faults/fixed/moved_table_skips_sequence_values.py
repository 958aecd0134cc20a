"""Clients insert rows with serial keys while the owner of their table is drained. No key may be skipped."""

import asyncio
import sys

from cluster import cli
from lib import cluster, connect, verdict

OWNER = "SELECT min(owner) FROM leasegrid.tablets WHERE table_name = 't'"


async def main(c):
    admin, done = await connect(c, 1), asyncio.Event()
    await admin.q("CREATE TABLE t (id serial PRIMARY KEY)")

    async def insert(sql):
        conn = await connect(c, 2)
        while not done.is_set():
            await conn.q(sql)

    alone = "INSERT INTO t DEFAULT VALUES"
    clients = asyncio.gather(*map(insert, [alone, f"BEGIN; {alone}; COMMIT"]))
    for _ in range(2):
        owner = await admin.one(OWNER)
        assert (await asyncio.to_thread(cli, "drain", owner, "--no-wait", "--dir", c.dir(1)))[0] == 0
        while await admin.one(OWNER) == owner:
            await asyncio.sleep(0.1)
        assert (await asyncio.to_thread(cli, "drain", "--cancel", owner, "--dir", c.dir(1)))[0] == 0
    await asyncio.sleep(0.5)
    done.set()
    await clients
    got = await admin.one("SELECT max(id) - count(*) FROM t")
    return verdict("0 skipped", got, got == "0")


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 80)))
