"""One node's disk hangs. `scrub` must end, fail, and name that node."""

import asyncio
import sys

from cluster import cli
from hung_disk import prepare_to_hang
from lib import ask, cluster, verdict


async def main(c):
    hung = prepare_to_hang(c, 7)
    assert await ask(c, 1, "CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 110000) g") == []
    hung.touch()
    scrub = asyncio.create_task(asyncio.to_thread(cli, "scrub", "--dir", c.dir(1), timeout=100))
    while not (await asyncio.wait([scrub], timeout=0.2))[0]:
        await ask(c, 1, "INSERT INTO t VALUES (0)")
    status, said = scrub.result()
    return verdict("status 1, for node 7", said, status == 1 and "were not checked: 7." in said)


with cluster("--memory-mib 256 --row-cache-mib 16 --segment-kib 512", 7) as c:
    sys.exit(asyncio.run(main(c)))
