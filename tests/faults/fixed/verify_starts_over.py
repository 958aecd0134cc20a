"""`verify` fails near the end of 3,000 rounds. Run again, it must go on from about there. Then all nodes of a cluster
share a check, of which one dies, and must find the one damaged file."""

import asyncio
import contextlib
import glob
import json
import os
import subprocess
import sys
import time
import zlib

from bucket import PLACE, Bucket
from cluster import BIN, cli
from lib import ask, cluster, verdict

FLAGS, PERIOD, HOUR = "--memory-mib 256 --row-cache-mib 16 --threads 1", 3_000_000 << 12, 3600_000_000 << 12


def add_round(at):
    """Returns its file of changes, whose contents `verify` does not decode."""
    folder, body = f"hours/{at - at % HOUR:016x}", str(at).encode()
    stored = {"path": f"{folder}/changes/{at:016x}-0-0", "bytes": len(body), "crc": zlib.crc32(body)}
    marks = {"after": last["until"] | {"at": at}, "until": last["until"] | {"at": at + PERIOD}}
    value = last | marks | {"files": {"7": [{"stored": stored, "plain_bytes": 1}]}}
    crc = zlib.crc32(json.dumps(value, sort_keys=True, separators=(",", ":")).encode())
    bucket.files[f"x/{folder}/rounds/{at:016x}.json"] = json.dumps({"format": 6, "crc": crc, "value": value}).encode()
    bucket.files[f"x/{stored['path']}"] = body
    return f"x/{stored['path']}"


def verify(at_late_file, *flags):
    read = set()

    def watch(request, key):
        read.add(key)
        # Each time, since a request that is answered slowly is sent again.
        return key == files[2500] and at_late_file(request)

    bucket.fault = watch
    return *cli("archive", "verify", PLACE, *flags, timeout=200), len(read & set(files))


def has_read(node):
    for name in glob.glob(f"/proc/{c.procs[node].pid}/task/*/comm"):
        # Other threads come and go.
        with contextlib.suppress(OSError), open(name) as thread:
            if thread.read() == "archives\n":
                return True
    return False


bucket = Bucket()
with cluster(FLAGS, 6) as c:
    assert asyncio.run(ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")) == []
    with subprocess.Popen([BIN, "archive", "follow", PLACE, "--url", c.url(1)]) as follow:
        while "any moment" not in cli("archive", "list", PLACE)[1] and follow.poll() is None:
            time.sleep(0.2)
        follow.kill()
last = json.loads(bucket.files[max((key for key in bucket.files if "/rounds/" in key), key=os.path.basename)])["value"]
files = [add_round(last["until"]["at"] + nth * PERIOD) for nth in range(3000)]

assert (failed := verify(lambda request: request.refuse(403, "AccessDenied")))[0] == 1, failed
resumed, whole = verify(lambda _: False), verify(lambda _: False)
assert whole[::2] == (0, 3000) and whole[1] in resumed[1], (resumed, whole)
with cluster(FLAGS, 7) as c:
    bucket.files[files[2900]] = bucket.files[files[0]]
    code, said, _ = verify(lambda _: c.kill(1), "--on-nodes", "--url", c.url(1))
    assert code == 1 and files[2900][2:] in said and "1 files are missing or damaged" in said, said
    assert sum(map(has_read, range(2, 8))) > 2
sys.exit(verdict("the second run reads under 1,100 files", resumed, resumed[0] == 0 and resumed[2] < 1100))
