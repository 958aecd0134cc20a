"""A restore gives a serial column's sequence to the table's owner, whoever owned it in the backup. Its owner loses
the use of it."""

import asyncio
import os
import sys

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as c:
        await run(
            c,
            "CREATE ROLE app",
            "CREATE TABLE t (id serial PRIMARY KEY)",
            f"ALTER {'TABLE t' if CONTROL else 'SEQUENCE t_id_seq'} OWNER TO app",
        )
        owners = "SELECT relname, pg_get_userbyid(relowner) FROM pg_class WHERE relname IN ('t', 't_id_seq') ORDER BY 1"
        before = await run(c, owners)
        print(cli("backup", f"{c.root}/backup", "--url", c.url(1)))
        await run(c, "DROP TABLE t")
        print(cli("restore", f"{c.root}/backup", "--url", c.url(1)))
        after = await run(c, owners)
        return verdict(before, after, before == after)


sys.exit(asyncio.run(main()))
