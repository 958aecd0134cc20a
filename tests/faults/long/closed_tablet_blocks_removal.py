"""A tablet that cannot open blocks the removal of a node that joined after it closed, if the leader has changed
since. Only the leader that saw the node join knows that the tablet cannot name it."""

import os
import sys
import time
from asyncio import run

from cluster import cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")  # The leader stays.
NEW = 13


def until(seconds, reached):
    deadline = time.monotonic() + seconds
    while not reached() and time.monotonic() < deadline:
        time.sleep(0.5)
    return reached()


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        for n in range(12):
            assert await ask(c, 1, f"CREATE TABLE t{n} (k int PRIMARY KEY)") == []
        assert not (problems := c.wait_healthy(60)), problems
        others = [node["id"] for node in c.status(1)["nodes"] if not node["voter"]]
        c.kill(*others[:3])
        contact = others[-1]

        def state():
            return next((node["state"] for node in c.status(contact)["nodes"] if node["id"] == NEW), None)

        time.sleep(5)
        assert until(30, lambda: c.status(contact)["tablets_opening"])
        c.members.append(NEW)
        c.start(NEW)
        assert until(30, lambda: state() == "up")
        if not CONTROL:
            leader = c.status(contact)["leader"]
            c.kill(leader)
            c.start(leader)
            time.sleep(3)
        print(cli("remove", NEW, "--no-wait", "--dir", c.dir(contact)))
        until(40, lambda: state() == "removed")
        print(c.status(contact)["notes"])
        return verdict("removed", state(), state() == "removed")


sys.exit(run(main()))
