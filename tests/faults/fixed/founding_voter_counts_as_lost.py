"""One of the first voters cannot write its log while the cluster is founded, and two others then lose their disks. That is only
two lost disks, so the cluster must come up without an operator, with whatever it has acknowledged."""

import asyncio
import os
import shutil
import sys
import tempfile

from cluster import Cluster
from lib import PORT, ask, verdict


class WithBadVoter(Cluster):
    def start(self, i):
        # Node 3 has started before the last node does, and so before the founding. It exits when it tries to save.
        if i == 8 and not hasattr(self, "obstacle"):
            while not os.path.exists(f"{self.dir(3)}/node.toml"):
                assert 3 in self.running()
            self.obstacle = f"{self.dir(3)}/control/journal.new"
            os.makedirs(f"{self.obstacle}/file")
        super().start(i)


async def main():
    with tempfile.TemporaryDirectory(prefix="leasegrid-repro-") as root:
        c = WithBadVoter(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split())
        try:
            write = asyncio.ensure_future(ask(c, 8, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)", 8))
            while not write.done():
                c.reap()
                c.start(3)
                await asyncio.sleep(0.05)
            c.stop()
            for gone in c.obstacle, c.dir(1), c.dir(5):
                shutil.rmtree(gone)
            for i in c.members:
                c.start(i)
            problems = c.wait_healthy(60)
            is_kept = write.result() != [] or await ask(c, 8, "TABLE t") == [["1"]]
            return verdict("no problem", (problems, write.result(), is_kept), not problems and is_kept)
        finally:
            c.stop()


sys.exit(asyncio.run(main()))
