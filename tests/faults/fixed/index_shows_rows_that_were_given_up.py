"""A table loses rows for good, and a lease holds up the REINDEX of `accept-loss`. Meanwhile a query that reads only an
index must fail or leave out the rows that were given up."""

import asyncio
import glob
import os
import re
import sys

from cluster import cli
from lib import ask, cluster, connect, verdict
from loss import is_asked_for

QUERY = "SELECT id FROM t WHERE code = 1"
REINDEXING = "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'REINDEX%'"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, code int, body text)") == []
    assert await ask(c, 1, "INSERT INTO t SELECT g, g, md5(g::text) FROM generate_series(1, 110000) g") == []
    files = [file for file in glob.glob(f"{c.root}/node-*/segments/*-[012]-*") if os.path.getsize(file) > 50_000]
    assert await ask(c, 1, "CREATE INDEX ON t (code)") == []
    holder = await connect(c, 1)
    await holder.q("BEGIN; SELECT FROM t WHERE id = 110000 FOR UPDATE; INSERT INTO t VALUES (200000, 200000)")
    for file in files:
        os.remove(file)
    cli("scrub", "--dir", c.dir(1))
    assert await is_asked_for(c, 1)
    [code] = re.findall(r"--confirm (\w+)", cli("accept-loss", "--dir", c.dir(1))[1])
    accept = asyncio.create_task(asyncio.to_thread(cli, "accept-loss", "--dir", c.dir(1), "--confirm", code))
    while not await ask(c, 1, REINDEXING):
        assert not accept.done(), accept.result()
    during = await ask(c, 1, QUERY)
    await holder.q("ROLLBACK")
    assert (await accept)[0] == 0
    assert await ask(c, 1, QUERY) == []
    return verdict("no row, or 58000", during, during == [] or str(during).startswith("ERROR 58000"))


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    status = asyncio.run(main(c))
sys.exit(status)
