"""S3 answers one PUT with 400 RequestTimeout, as it does if a body stalls. Then it stores the manifest, and hangs up."""

import asyncio
import os
import sys
import threading

from bucket import PLACE, Bucket
from cluster import cli
from lib import ask, cluster, verdict


def once(request, key):
    if request.command == "PUT" and key.endswith(".rows") and rows.acquire(blocking=False):
        return request.refuse(400, "RequestTimeout")
    if request.command == "PUT" and "/backups/" in key and manifest.acquire(blocking=False):
        return request.store() and request.hang_up()


bucket, rows, manifest = Bucket(), threading.Lock(), threading.Lock()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    make = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)"
    assert asyncio.run(ask(c, 1, make)) == []
    if not os.environ.get("CONTROL"):
        bucket.fault = once
    code, said = cli("archive", "backup", PLACE, "--url", c.url(1))
    sys.exit(verdict("the requests are sent again, and the backup is saved", said.strip(), code == 0))
