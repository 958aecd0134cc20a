"""One request to S3 in a hundred fails or hangs. Every command must finish, and `follow` stay within 10 s.

RATE sets another share. It needs an idle machine.
"""

import asyncio
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter

from bucket import PLACE, Bucket, Request
from cluster import BIN, cli
from lib import ask, cluster, verdict

RATE, SECONDS = float(os.environ.get("RATE", 0.01)), int(os.environ.get("SECONDS", 130))
DIGEST = "SELECT count(*), sum(n::numeric * id) FROM {}"


def stall(request):
    request.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n")
    return request.hang()


def lose_answer(request):
    if request.command == "PUT":
        request.store()
    return request.hang()


FAULTS = [Request.hang, Request.hang_up, stall, lose_answer]
FAULTS += [lambda own: own.refuse(503, "SlowDown"), lambda own: own.refuse(400, "RequestTimeout")]


def faulty(request, key):
    met[is_hit := random.random() < RATE] += 1
    if is_hit:
        return random.choice(FAULTS)(request)
    if request.command == "PUT" and "/rounds/" in key and key not in bucket.files:
        lags.append(time.time() - json.loads(request.body)["value"]["after"]["date"] / 1e6)


def sql(text):
    rows = asyncio.run(ask(c, 2, text, 120))
    assert not isinstance(rows, str), rows
    return rows


def archive(*args):
    code, said = cli("archive", args[0], PLACE, *args[1:], timeout=300)
    assert code == 0, said
    return said


bucket, met, lags, tables = Bucket(), Counter(), [], [f"t{n}" for n in range(12)]
bucket.fault = faulty
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c:
    url = f"--url={c.url(1)}"
    for table in tables:
        sql(
            f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} SELECT generate_series(1, 20000), 0"
        )
    with subprocess.Popen([BIN, "archive", "follow", PLACE, url]) as follow:
        try:
            end = time.monotonic() + SECONDS
            while time.monotonic() < end:
                sql(
                    ";".join(f"UPDATE {table} SET n = n + 1 WHERE id % 97 = {random.randrange(97)}" for table in tables)
                )
                time.sleep(1)
            [[now]] = sql("SELECT leasegrid_clock(0)")
            while int(archive("list").split("clock ")[-1].rstrip(")\n")) < int(now):
                time.sleep(1)
            for table in tables:
                archive("restore", "--table", table, "--as", f"{table}_copy", url)
                assert sql(DIGEST.format(table)) == sql(DIGEST.format(f"{table}_copy"))
            print(archive("backup", url), archive("verify"), archive("prune", "--keep", 1), archive("verify"))
        finally:
            follow.kill()
    got = f"{met[True]} faults in {met.total()} requests, and a lag of {max(lags):.1f} s in {len(lags)} rounds"
    sys.exit(verdict("a lag under 10 s", got, max(lags) < 10))
