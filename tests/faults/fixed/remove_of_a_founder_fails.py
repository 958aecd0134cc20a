"""One of the first voters dies while the cluster is founded, and the others wait for it. `remove` must end that wait, succeed,
and keep the node out for good."""

import asyncio
import os
import shutil
import sys
import tempfile
import time

from cluster import Cluster, cli
from lib import PORT, ask, verdict


class WithBadVoter(Cluster):
    def start(self, i):
        # Node 3 has started before the last node does, and so before the founding. It exits when it tries to save.
        if i == 8:
            while not os.path.exists(f"{self.dir(3)}/node.toml"):
                assert 3 in self.running()
            os.makedirs(f"{self.dir(3)}/control/journal.new/file")
        super().start(i)


def until(what, condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, what
        time.sleep(0.1)


with tempfile.TemporaryDirectory(prefix="leasegrid-repro-") as root:
    c = WithBadVoter(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split())
    try:
        until("node 3 exits", lambda: 3 not in c.running())
        until("the cluster waits", lambda: "lost for good: 3" in str(c.status(8)["problems"]))
        code, said = cli("remove", 3, "--dir", c.dir(8), timeout=120)
        if code != 0:
            sys.exit(verdict("node 3 is removed", said, False))
        assert not (problems := c.wait_healthy(60)), problems
        assert asyncio.run(ask(c, 8, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")) == []
        shutil.rmtree(f"{c.dir(3)}/control/journal.new")
        c.start(3)
        until("node 3 stays out", lambda: 3 not in c.running())
        code = c.exits[-1][1]
        sys.exit(verdict("node 3 is removed, and exits with 3", (said, code), code == 3))
    finally:
        c.stop()
