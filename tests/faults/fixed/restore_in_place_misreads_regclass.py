"""Tables are renamed, and their archive is restored beside them under new numbers. A restored `regclass` must not name
the renamed table in place of the restored one."""

import asyncio
import sys

from cluster import cli
from lib import ask, cluster, verdict


async def main(c):
    place = f"{c.root}/archive", "--url", c.url(1)
    assert await ask(c, 1, "CREATE TABLE t (); CREATE TABLE names AS SELECT 't'::regclass AS name") == []
    assert cli("archive", "backup", *place)[0] == 0
    assert await ask(c, 1, "ALTER TABLE t RENAME TO aside; DROP TABLE names") == []
    if "objects' numbers" in cli("archive", "restore", *place, "--highest-token", 0)[1]:
        assert await ask(c, 1, "DROP TABLE aside") == []
        assert (said := cli("archive", "restore", *place, "--highest-token", 0))[0] == 0, said
    return verdict("t", got := await ask(c, 1, "SELECT relname FROM names JOIN pg_class ON oid = name"), got == [["t"]])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
