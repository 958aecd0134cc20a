"""Two of the first voters die while the cluster is founded, and `status` says to remove them. After `remove` of each, both must
stay out for good. In the control only one dies."""

import os
import shutil
import sys
import tempfile
import time

from cluster import Cluster, cli
from lib import PORT, verdict

DEAD = [3] if os.environ.get("CONTROL") == "1" else [3, 4]


class WithBadVoters(Cluster):
    def start(self, i):
        # They have started before the last node does, and so before the founding. They exit when they try to save.
        for dead in DEAD if i == 8 else ():
            while not os.path.exists(f"{self.dir(dead)}/node.toml"):
                assert dead in self.running()
            os.makedirs(f"{self.dir(dead)}/control/journal.new/file")
        super().start(i)


def until(what, condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, what
        time.sleep(0.1)


with tempfile.TemporaryDirectory(prefix="leasegrid-repro-") as root:
    c = WithBadVoters(root, PORT, "--memory-mib 256 --row-cache-mib 8 --threads 1".split())
    try:
        until("one exits", lambda: set(DEAD) - set(c.running()))
        # If the other had not heard from every voter by then, it waits for the dead one and never tries to save.
        c.kill(*DEAD)
        until("the cluster waits", lambda: f"lost for good: {str(DEAD)[1:-1]}" in str(c.status(8)["problems"]))
        # The first cannot be confirmed while the cluster waits for the second, so it is given again at the end.
        said = [cli("remove", i, "--dir", c.dir(8), timeout=120) for i in DEAD + DEAD[:-1]]
        print(*said, sep="\n")
        assert not (problems := c.wait_healthy(60)), problems
        for i in DEAD:
            shutil.rmtree(f"{c.dir(i)}/control/journal.new")
            c.start(i)
        time.sleep(6)
        back = [i for i in DEAD if i in c.running()]
        sys.exit(verdict("no removed node comes back", back, not back))
    finally:
        c.stop()
