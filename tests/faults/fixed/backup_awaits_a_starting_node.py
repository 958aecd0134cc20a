"""`backup` is given a node that has started, and has yet to join. It must wait as it would later in its run.
An address at which nothing listens must still fail at once."""

import asyncio
import socket
import sys

from cluster import cli
from lib import ask, cluster, verdict


def is_listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1") as c:
        assert await ask(c, 8, "CREATE TABLE t AS SELECT 1 AS k") == []
        c.kill(*c.members)
        code, said = cli("backup", f"{c.root}/none", "--url", c.url(8))
        assert code == 1 and "again" not in said, said
        c.start(8)
        while not is_listening(c.addr(8)):
            await asyncio.sleep(0.2)
        backup = asyncio.create_task(asyncio.to_thread(cli, "backup", f"{c.root}/b", "--url", c.url(8), timeout=120))
        await asyncio.sleep(8)
        for i in c.members:
            c.start(i)
        code, said = await backup
        return verdict("the backup is taken", said, code == 0)


sys.exit(asyncio.run(main()))
