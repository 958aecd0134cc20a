"""On links of 100 Mbit/s, 120 connections a node look up rows of 14 kB in a table that was just loaded. All that
they can ask for at once is 13 MB, about a second of one link. But a lookup that waits for the full link is also
rebuilt from four other stores, over the same link, and the answers that lose the race are still sent. The line
grows until lookups pass a fixed five seconds, and fail with 58000, as if three shards were lost: "they did not
answer". Every node is up, and nothing is refused as overload. Needs root, for `leasegrid lab`."""

import asyncio
import collections
import os
import random
import re
import resource
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import PORT, verdict
from pg import Conn, PgError

LAB = ["lab", "--name", f"transport-{PORT}"]
A_NODE, ROWS = int(os.environ.get("A_NODE", 120)), 1000
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)


async def main():
    urls = [re.match(r"postgresql://\w+:(\w+)@([\d.]+):(\d+)", url).groups() for url in cli(*LAB, "urls")[1].split()]

    def open_at(node):
        return Conn.open(urls[node - 1][1], int(urls[node - 1][2]), urls[node - 1][0])

    admin = await open_at(1)
    await admin.q("CREATE TABLE docs (k int PRIMARY KEY, v text)")
    await admin.q("COPY docs FROM STDIN", "".join(f"{k}\t{os.urandom(7000).hex()}\n" for k in range(ROWS)).encode())
    readers, outcomes = [await open_at(node) for node in range(1, 9) for _ in range(A_NODE)], collections.Counter()
    # The control reads every row once beforehand, so that the same load finds them at their owners.
    for k in range(ROWS if os.environ.get("CONTROL") == "1" else 0):
        await admin.q(f"SELECT length(v) FROM docs WHERE k = {k}")
    end, sample = time.monotonic() + 20, None

    async def read(conn):
        nonlocal sample
        while time.monotonic() < end:
            try:
                outcomes[await conn.one(f"SELECT length(v) FROM docs WHERE k = {random.randrange(ROWS)}")] += 1
            except PgError as e:
                outcomes[e.code] += 1
                sample = e

    await asyncio.gather(*map(read, readers))
    status = cli(*LAB, "status")[1]
    down = sum(open(log).read().count(" is down") for log in re.findall(r"pid \d+, (\S+)", status))
    print(
        f"last error: {sample}\nnodes taken for dead {down}; healthy: {'Healthy' in status}; load average {os.getloadavg()[0]:.0f}"
    )
    return verdict(
        "only answers, or refusals for overload (53000)", dict(outcomes), set(outcomes) <= {"14000", "53000"}
    )


if sys.argv[1:] == ["inside"]:
    sys.exit(asyncio.run(main()))
try:
    code, said = cli(
        *LAB,
        "up",
        "--rate",
        os.environ.get("RATE", "100mbit"),
        "--",
        "--memory-mib",
        2048,
        "--row-cache-mib",
        512,
        "--threads",
        1,
    )
    assert code == 0, said
    sys.exit(subprocess.run([BIN, *LAB, "exec", "--", sys.executable, __file__, "inside"], timeout=100).returncode)
finally:
    cli(*LAB, "down")
