"""A node is cut off for about a second while a table is created. A feed that starts there after the `CREATE TABLE`
was acknowledged fails with 42P01, which the docs give as final: the table was dropped. A `SELECT` there waits and
answers. The feed should too, or fail in a way that readers retry. The control has no cut. Needs root and a network of
its own."""

import asyncio
import os
import sys

import firewall
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    firewall.install()
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        await ask(c, 8, "CREATE TABLE earlier (id int PRIMARY KEY) WITH (keep_changes = '1 hour')")
        await ask(c, 8, "SELECT leasegrid_feed('earlier')")
        if not CONTROL:
            firewall.cut([pair for i in range(1, 8) for pair in ((i, 8), (8, i))])
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '1 hour')") == []
        started = asyncio.create_task(ask(c, 8, "SELECT leasegrid_feed('t')"))
        await asyncio.sleep(0.5)
        firewall.cut([])
        got = str(await started)
        return verdict("a page, or an error to retry", got, "42P01" not in got)


sys.exit(asyncio.run(main()))
