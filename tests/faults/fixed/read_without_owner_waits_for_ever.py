"""A tablet's owner dies in a cluster of six, so too few stores are left for its successor's log. A read of it then
neither answers nor fails, since only statement_timeout limits it, and that is off by default. The control has eight
nodes."""

import asyncio
import os
import sys

from lib import cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
READ = "SELECT n FROM t WHERE id = 1"
PATIENCE = 40


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 8 if CONTROL else 6) as c:
        admin = await connect(c, 1)
        await admin.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        owner = int(await admin.one("SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))
        gateway = next(i for i in c.members if i != owner)
        reader = await connect(c, gateway)
        await reader.q(READ)
        c.kill(owner)
        try:
            got = await asyncio.wait_for(reader.q(READ), PATIENCE)
        except PgError as e:
            got = f"ERROR {e}"
        except TimeoutError:
            got = None
        return verdict(f"the row or an error within {PATIENCE} s", got or "no answer", got)


sys.exit(asyncio.run(main()))
