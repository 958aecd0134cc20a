"""S3, or a proxy before it, takes one GET and never answers it. It answers all others at once."""

import asyncio
import os
import sys
import threading

from bucket import PLACE, Bucket
from cluster import cli
from lib import ask, cluster, verdict


def once(request, key):
    return request.command == "GET" and key.endswith(".rows") and first.acquire(blocking=False) and request.hang()


bucket, first = Bucket(), threading.Lock()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    make = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)"
    assert asyncio.run(ask(c, 1, make)) == []
    assert (saved := cli("archive", "backup", PLACE, "--url", c.url(1)))[0] == 0, saved
    if not os.environ.get("CONTROL"):
        bucket.fault = once
    code, said = cli("archive", "restore", PLACE, "--table", "t", "--as", "u", "--url", c.url(1), timeout=60)
    sys.exit(verdict("the request is sent again, and the restore ends within 60 s", said.strip(), code == 0))
