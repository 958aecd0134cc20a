"""A locking cursor at READ COMMITTED must follow a plain update, also if the row's tablet has been moved meanwhile.
In the control it stays where it is."""

import asyncio
import os
import sys

from cluster import cli
from lib import cluster, connect, verdict
from pg import PgError

OWNER = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'jobs'"


async def main(c):
    reader, writer = await connect(c, 1), await connect(c, 2)
    await writer.q("CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0), (2, 0)")
    await reader.q("BEGIN; DECLARE c CURSOR FOR SELECT n FROM jobs ORDER BY id FOR UPDATE; FETCH c")
    if not os.environ.get("CONTROL"):
        owner = await writer.one(OWNER)
        code, said = cli("drain", owner, "--no-wait", "--dir", c.dir(1))
        assert code == 0, said
        while await writer.one(OWNER) == owner:
            await asyncio.sleep(0.1)
    await writer.q("UPDATE jobs SET n = 1 WHERE id = 2")
    try:
        got = await reader.one("FETCH c")
    except PgError as error:
        got = str(error)
    return verdict("1", got, got == "1")


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
