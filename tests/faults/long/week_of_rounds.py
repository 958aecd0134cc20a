"""An archive has a week of 200 nodes' rounds since its backup. A small table must come back in 10 s and 100 MiB.

The rounds are made up on request, and `follow` folds them. Each has ten large tables, whose lists need not exist, and
the same real changes of the small table and of a sequence. In the restore, each request takes 30 ms more.
HOURS sets another length. It needs an idle machine.
"""

import asyncio
import json
import os
import re
import subprocess
import sys
import time
import zlib
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

from bucket import PLACE, Bucket
from cluster import BIN, cli
from lib import ask, cluster, memory, verdict

HOURS, PERIOD = int(os.environ.get("HOURS", 168)), 3_000_000 << 12
HOUR = 1200 * PERIOD
LIST = {"is_list": True, "margins": [0, 54_000], "plain_bytes": 200 * 900_000}


def text(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":"))


def until(condition):
    while not condition():
        time.sleep(0.2)


def real_rounds():
    paths = sorted((key for key in bucket.files.copy() if "/rounds/" in key), key=os.path.basename)
    return [json.loads(bucket.files[key])["value"] for key in paths]


def mark(at):
    return {"at": at, "date": last["until"]["date"] + (at - starts[0] >> 12)}


def folder(at):
    return f"hours/{at - at % HOUR:016x}"


def made_round(at):
    def named(section, nth):
        return [section | {"stored": section["stored"] | {"path": f"{folder(at)}/changes/{at:016x}-{nth:016x}-0"}}]

    files = {str(10**6 + n): named(LIST | {"stored": {"bytes": 6000, "crc": 0}}, 200) for n in range(10)}
    files |= {id: named(section, nth) for nth, (id, section) in enumerate(small.items())}
    value = text(last | {"after": mark(at), "until": mark(at + PERIOD), "noted": [], "files": files})
    return f'{{"format":6,"crc":{zlib.crc32(value.encode())},"value":{value}}}'.encode()


def made_up(request, key):
    time.sleep(delay)
    asked["listings" if "list-type" in request.path else request.command] += 1
    parts = (key or request.query.get("prefix", "")).split("/")
    if request.command != "GET" or parts[1:2] != ["hours"] or len(parts) != 5 or parts[3] == "folds":
        return False
    if not key:
        hour = int(parts[2], 16)
        own = [at for at in range(hour + starts[0] % PERIOD, hour + HOUR, PERIOD) if at in starts]
        return request.listing(bucket.files | {f"x/{folder(at)}/rounds/{at:016x}.json": b"" for at in own})
    if (at := int(parts[4][:16], 16)) in starts and parts[3] == "rounds":
        return request.reply(200, made_round(at))
    if at in starts:
        return request.reply(200, bucket.files["x/" + [*small.values()][int(parts[4][17:33], 16)]["stored"]["path"]])


bucket, asked, delay = Bucket(), Counter(), 0
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    make = "CREATE TABLE t (id int PRIMARY KEY, n bigserial); INSERT INTO t VALUES (1, 0)"
    assert asyncio.run(ask(c, 1, make)) == []
    follow = [BIN, "archive", "follow", PLACE, "--url", c.url(1)]
    with subprocess.Popen(follow) as command:
        until(lambda: "any moment" in cli("archive", "list", PLACE)[1])
        assert asyncio.run(ask(c, 1, "UPDATE t SET n = DEFAULT")) == []
        until(lambda: len({id for own in real_rounds() for id in own["files"]}) == 2)
        command.kill()
    assert cli("archive", "stop", PLACE, "--url", c.url(1))[0] == 0
    small, last = {id: own[-1] for each in real_rounds() for id, own in each["files"].items()}, real_rounds()[-1]
    # The last of them lie in the middle of an hour and of a minute, and a new chain follows them two minutes later.
    end = last["until"]["at"] + HOURS * HOUR
    starts = range(last["until"]["at"], end - end % HOUR + HOUR * 3 // 2 + 10 * PERIOD, PERIOD)
    asyncio.run(ask(c, 1, f"SELECT leasegrid_clock({starts.stop + 40 * PERIOD})"))
    bucket.files.update({f"x/{folder(at)}/other": b"" for at in [*starts[::1200], starts[-1]]})
    bucket.fault = made_up
    with subprocess.Popen(follow) as command:
        until(lambda: any(key.endswith(f"-{starts[-1] + PERIOD:016x}.json") for key in bucket.files.copy()))
        command.kill()
    folds = [len(file) for key, file in bucket.files.copy().items() if "folds/" in key]
    print(f"folding {len(starts)} rounds: {dict(asked)}, for {len(folds)} files of {sum(folds)} bytes")

    date = datetime.fromtimestamp(mark(starts[-5])["date"] / 1e6, UTC)
    asked, delay, before, began = Counter(), 0.03, memory(c, "VmHWM"), time.monotonic()
    flags, own_peak = ["--to", str(date), "--table", "t", "--as", "u", "--url", c.url(1)], 0
    with subprocess.Popen([BIN, "archive", "restore", PLACE, *flags]) as command:
        while peak := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{command.pid}/status").read_text()):
            own_peak = int(peak[1]) // 1024
            time.sleep(0.05)
    took, grown = time.monotonic() - began, max(peak - before[node] for node, peak in memory(c, "VmHWM").items())
    rows = asyncio.run(ask(c, 1, "TABLE u"))
    got = f"{rows} in {took:.1f} s, {dict(asked)}; a node's peak grew by {grown} MiB, the command took {own_peak}"
    sys.exit(
        verdict("the row, in 10 s and 100 MiB", got, rows == [["1", "1"]] and took < 10 and grown + own_peak < 100)
    )
