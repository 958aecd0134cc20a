"""The manual's `feed --cursor-file >> file` runs out of room in the middle of a line, and is started again."""

import asyncio
import contextlib
import json
import os
import resource
import signal
import subprocess
import sys

from cluster import BIN
from lib import ask, cluster, verdict


def feed(c, room=None):
    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        if room:
            resource.setrlimit(resource.RLIMIT_FSIZE, (os.path.getsize(path) + room,) * 2)

    with open(path, "a") as output:
        command = [BIN, "feed", "--url", c.url(1), "--once", "--cursor-file", f"{c.root}/cursor", "t"]
        return subprocess.run(
            command, stdout=output, stderr=subprocess.DEVNULL, preexec_fn=limit, timeout=30
        ).returncode


with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    path, seen = f"{c.root}/t.jsonl", set()
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY) WITH (keep_changes = '1 hour')")) == []
    assert feed(c) == 0
    assert asyncio.run(ask(c, 1, "INSERT INTO t VALUES (1), (2), (3)")) == []
    feed(c, None if os.environ.get("CONTROL") else 20)
    assert feed(c) == 0
    for line in open(path):
        with contextlib.suppress(ValueError, KeyError):
            seen.add(json.loads(line)["after"]["id"])
    sys.exit(verdict("lines of JSON for the rows [1, 2, 3]", sorted(seen), seen == {1, 2, 3}))
