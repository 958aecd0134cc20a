"""After `archive stop`, `follow` starts again, and is killed before its first round is saved. Each later `follow` then
exits, saying that the cluster keeps no changes, though it does. With CONTROL=1 it is killed after some rounds."""

import asyncio
import os
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


def follow(where, seconds):
    """What it said if it has exited by itself, or else None."""
    with subprocess.Popen(
        [BIN, "archive", "follow", *where], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as command:
        try:
            assert "Archiving all changes" in (first := command.stdout.readline()), first
            time.sleep(seconds)
            return None if command.poll() is None else command.stdout.read()
        finally:
            command.kill()


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    where = [f"--url={c.url(1)}", f"{c.root}/archive"]
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY)")) == []
    assert follow(where, 4) is None
    assert cli("archive", "stop", *where)[0] == 0
    assert follow(where, 4 if CONTROL else 0) is None
    exits = [follow(where, 4) for _ in range(3)]
    print("status notes:", c.status(1)["notes"])
    sys.exit(verdict("three commands that go on following", exits, exits == [None] * 3))
