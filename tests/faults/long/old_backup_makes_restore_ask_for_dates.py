"""A cluster of 0.4.0 ($LEASEGRID_V4) takes a portable backup, and is upgraded node by node, by way of each later release.
It has never been down, so it must restore its own archive with no option. Once it has been down, it must refuse."""

import asyncio
import os
import subprocess
import sys

import cluster as nodes
from lib import ask, cluster, verdict

NEW, nodes.BIN = nodes.BIN, os.environ["LEASEGRID_V4"]


async def restart(c, *some):
    c.kill(*some)
    for node in some:
        c.start(node)
    await asyncio.sleep(1)
    assert not (problems := c.wait_healthy(60)), problems


async def main(c):
    url, archive = f"--url={c.url(1)}", f"{c.root}/archive"
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
    assert nodes.cli("backup", url, f"{c.root}/backup")[0] == 0
    for nodes.BIN in os.environ["LEASEGRID_V5"], os.environ["LEASEGRID_V6"]:
        for node in c.members:
            await restart(c, node)
        assert (said := nodes.cli("finalize", "--dir", c.dir(1)))[0] == 0, said
    nodes.BIN = NEW
    for node in c.members:
        await restart(c, node)
    with subprocess.Popen([NEW, "archive", "follow", url, archive]) as follow:
        while "any moment" not in nodes.cli("archive", "list", archive)[1]:
            await asyncio.sleep(0.2)
        follow.kill()
    assert await ask(c, 1, "DROP TABLE t") == []
    first = nodes.cli("archive", "restore", url, archive)
    await restart(c, *c.members)
    assert await ask(c, 1, "DROP TABLE IF EXISTS t") == []
    second = nodes.cli("archive", "restore", url, archive)
    return verdict("a restore, and then a refusal", (first, second), first[0] == 0 and "--trust-dates" in second[1])


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
