"""`accept-loss` rebuilds a lost catalog. That turns archiving off: `follow` exits, and neither that command nor `status` says so.

With CONTROL=1 the three nodes come back with their disks.
"""

import asyncio
import os
import re
import shutil
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict
from loss import accept_loss, is_asked_for, until_lost

CONTROL = os.environ.get("CONTROL")


async def attempt() -> int | None:
    with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        archive = f"{c.root}/archive"
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)") == []
        [[owner, stores]] = await ask(
            c, 1, "SELECT owner, stores FROM leasegrid.tablets WHERE table_name = '(catalog)'"
        )
        lost = [int(owner)] + [int(node) for node in re.findall(r"\d+", stores) if node != owner][:2]
        via = next(node for node in c.members if node not in lost)
        follow = subprocess.Popen([BIN, "archive", "follow", archive, "--url", c.url(via)])
        try:
            await asyncio.sleep(5)
            c.kill(*lost)
            for node in lost:
                if not CONTROL:
                    shutil.rmtree(c.dir(node))
                c.start(node)
            if not CONTROL:
                if not await is_asked_for(c, via) or "the catalog" not in (said := accept_loss(c, via)):
                    return None
                print("accept-loss mentions the archive:", "archiv" in said)
            assert not (problems := c.wait_healthy(30)), problems
            assert (done := await ask(c, via, "INSERT INTO t VALUES (1)")) == [], done
            await asyncio.sleep(20)
            print("follow's exit code:", follow.poll(), "notes of status:", c.status(via).get("notes"))
            print(cli("archive", "restore", archive, "--url", c.url(via), "--table", "t", "--as", "u")[1])
            got = await ask(c, via, "SELECT id FROM u")
            return verdict("the row that was saved 20 s ago, after the loss", got, got == [["1"]])
        finally:
            follow.kill()
            follow.wait()


sys.exit(until_lost(attempt))
