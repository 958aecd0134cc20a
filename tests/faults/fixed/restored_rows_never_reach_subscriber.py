"""A cluster publishes all its tables, and has a slot. An archive is restored into it, whole and as a single table.
One more row is written.
The slot's reader must get the restored row too, and not only the later one.
With CONTROL=1 the restore is of a portable backup."""

import asyncio
import os
import subprocess
import sys

from cluster import cli
from lib import ask, cluster, verdict

KIND = [] if os.environ.get("CONTROL") else ["archive"]


async def main(c):
    where = [f"{c.root}/saved", "--url", c.url(1)]
    assert (
        await ask(
            c, 1, "CREATE TABLE t (id int PRIMARY KEY, note text UNIQUE); INSERT INTO t VALUES (1, 'restored-row')"
        )
        == []
    )
    assert (said := cli(*KIND, "backup", *where))[0] == 0, said
    assert await ask(c, 1, "DROP TABLE t; CREATE PUBLICATION cdc FOR ALL TABLES") == []
    assert not isinstance(said := await ask(c, 1, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"), str), (
        said
    )
    print(*(said := cli(*KIND, "restore", *where, "--highest-token", 0)))
    if KIND:
        print(*cli(*KIND, "restore", *where, "--table", "t", "--as", "single"))
    await ask(c, 1, "INSERT INTO t VALUES (2, 'later-row')")
    [[end]] = await ask(c, 1, "SELECT pg_current_wal_lsn()")
    await ask(c, 1, "INSERT INTO t VALUES (3, 'past the end')")
    flags = f"--slot=s --start --no-loop --file=- --endpos={end} -o proto_version=1 -o publication_names=cdc".split()
    read = subprocess.run(["pg_recvlogical", "-d", c.url(2), *flags], capture_output=True, timeout=60)
    got = [read.stdout.count(word) for word in (b"restored-row", b"later-row")]
    print("pg_recvlogical:", read.returncode, read.stderr.decode())
    return verdict("each row once for each table", got, got == [1 + len(KIND), 1])


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
