"""A bucket has a default retention under Object Lock. Amazon then refuses each PUT that has no checksum header."""

import asyncio
import os
import sys

from bucket import PLACE, Bucket
from cluster import cli
from lib import ask, cluster, verdict


def locked(request, key):
    has_checksum = any(name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in request.headers)
    return request.command == "PUT" and not has_checksum and request.refuse(400, "InvalidRequest")


bucket = Bucket()
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")) == []
    if not os.environ.get("CONTROL"):
        bucket.fault = locked
    code, said = cli("archive", "backup", PLACE, "--url", c.url(1))
    sys.exit(verdict("the backup is saved", said.strip(), code == 0))
