"""CREATE TABLE AS, and LIKE of a view, ignore a cast from timestamp(0) to timestamp, or from a domain to its base
type. The new table silently rounds times, and fills in the domain's default. With CONTROL=1 the source is plain."""

import asyncio
import os
import sys

from lib import connect, verdict
from shared import shared_cluster

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    db = await connect(c, 1)
    await db.q("CREATE DOMAIN amount AS int DEFAULT 7")
    await db.q("CREATE TABLE old " + ("(at timestamp, n int)" if CONTROL else "(at timestamp(0), n amount)"))
    await db.q("CREATE TABLE copied AS SELECT at::timestamp, n::int FROM old")
    await db.q("CREATE VIEW wide AS SELECT at::timestamp, n::int FROM old")
    await db.q("CREATE TABLE alike (LIKE wide)")
    got = []
    for table in "copied", "alike":
        await db.q(f"INSERT INTO {table} (at) VALUES ('2020-12-31 23:59:59.75')")
        got += await db.q(f"SELECT * FROM {table}")
    expected = [["2020-12-31 23:59:59.75", None]] * 2
    return verdict(expected, got, got == expected)


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 120)))
