"""Beside loads and index builds, back to back and on the same disk, the main job's p99 more than doubles.
It needs an idle machine. The control loads nothing."""

import asyncio
import json
import math
import os
import subprocess
import sys

from cluster import BIN
from lib import ask, cluster, verdict

JOB = "bench main-job --json --shipments 200000 --rate 10000 --connections 256 --analysts 0 --seconds 6".split()
LOAD = [
    "CREATE TABLE big AS SELECT g, md5(g::text) a, md5((-g)::text) b FROM generate_series(1, 3000000) g",
    "CREATE INDEX ON big (a)",
    "DROP TABLE big",
]


def p99(c, *more):
    report = subprocess.check_output([BIN, *JOB, "--url", ",".join(map(c.url, c.members)), *more], timeout=200)
    # There is none if too many updates never ended.
    return json.loads(report)["trials"][0]["updates"]["p99_ms"] or math.inf


async def main():
    with cluster() as c:
        assert (alone := p99(c)) < math.inf, "the machine is too busy"
        job = asyncio.create_task(asyncio.to_thread(p99, c, "--reuse"))
        while not job.done() and not os.environ.get("CONTROL"):
            for step in LOAD:
                assert await ask(c, 1, step, 120) == []
        beside = await job
        return verdict(f"a p99 under twice {alone} ms", beside, beside < 2 * alone)


sys.exit(asyncio.run(main()))
