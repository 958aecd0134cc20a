"""Temporary keys expire while `follow` runs. It must end and say why, so that it is started again with new ones."""

import sys

from bucket import PLACE, Bucket
from cluster import cli
from lib import cluster, verdict


def expire(request, key):
    return any("/rounds/" in own for own in bucket.files.copy()) and request.refuse(400, "ExpiredToken")


bucket = Bucket()
bucket.fault = expire
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    code, said = cli("archive", "follow", PLACE, "--url", c.url(1), timeout=90)
    sys.exit(verdict("it ends, and asks for new keys", said, code == 1 and "again with new keys" in said))
