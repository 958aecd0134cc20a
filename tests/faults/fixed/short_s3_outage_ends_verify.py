"""S3 answers 503 SlowDown for 25 s, from the first read of a data file. `verify` and `prune` must outlast that."""

import asyncio
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import PLACE, Bucket
from cluster import cli
from lib import ask, cluster, verdict


def slow_down(request, key):
    if key.endswith(".rows"):
        since.append(time.monotonic())
        return time.monotonic() < since[0] + 25 and request.refuse(503, "SlowDown")


bucket, since = Bucket(), []
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")) == []
    assert all(cli("archive", "backup", PLACE, "--url", c.url(1))[0] == 0 for _ in range(2))
if not os.environ.get("CONTROL"):
    bucket.fault = slow_down
commands = [("verify", PLACE, "--backup", 2), ("prune", PLACE, "--keep", 1)]
got = list(ThreadPoolExecutor().map(lambda command: cli("archive", *command, timeout=70), commands))
sys.exit(verdict("they wait, and end well", got, [code for code, _ in got] == [0, 0]))
