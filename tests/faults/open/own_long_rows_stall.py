"""After a spell of bulk traffic on busy cores, a node can no longer send itself large messages at speed: each step
of their pacing waits until something else happens to use the node's link to itself. On a cluster that has gone idle
again, a lookup of a row of 1 MB through the node that owns it then takes 5 to 30 seconds, where any other node
answers in 50 ms. A holder that waits for one loses its lease. It needs nodes on different machines, and so root,
for `leasegrid lab`."""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import PORT, verdict
from pg import Conn

LAB = ["lab", "--name", f"transport-{PORT}"]
NODES, LIMIT = range(1, 9), 20


async def main():
    urls = [re.match(r"postgresql://\w+:(\w+)@([\d.]+):(\d+)", url).groups() for url in cli(*LAB, "urls")[1].split()]
    conns = {n: await Conn.open(urls[n - 1][1], int(urls[n - 1][2]), urls[n - 1][0]) for n in NODES}
    for n in NODES:
        await conns[1].q(f"CREATE TABLE t{n} (k int PRIMARY KEY, v text); INSERT INTO t{n} VALUES (1, '')")

    async def read(table, owner):
        # The control asks the next node, so that the row crosses the network instead.
        conn, began = conns[owner % 8 + 1 if os.environ.get("CONTROL") == "1" else owner], time.monotonic()
        with contextlib.suppress(TimeoutError):
            assert await asyncio.wait_for(conn.one(f"SELECT length(v) FROM {table} WHERE k = 1"), LIMIT) == "1000000"
        return owner, round(time.monotonic() - began, 2)

    # The nodes share two cores while they write, as on a busy machine.
    cores, pids = os.sched_getaffinity(0), re.findall(r"pid (\d+)", cli(*LAB, "status")[1])

    def confine(to):
        return [os.sched_setaffinity(int(thread), to) for pid in pids for thread in os.listdir(f"/proc/{pid}/task")]

    for attempt in range(1, 11):
        confine(sorted(cores)[:2])
        await asyncio.gather(
            *[conns[n].q(f"UPDATE t{n} SET v = repeat('{attempt % 10}', 1000000) WHERE k = 1") for n in NODES]
        )
        confine(cores)
        await asyncio.sleep(1)
        tables = {
            int(owner): table
            for table, owner in await conns[1].q(
                "SELECT table_name, owner FROM leasegrid.tablets WHERE table_name LIKE 't_'"
            )
        }
        seconds = dict(await asyncio.gather(*[read(table, owner) for owner, table in tables.items()]))
        if max(seconds.values()) > 3:
            break
    print(f"after {attempt} rounds of writes; load average {os.getloadavg()[0]:.0f}")
    return verdict(
        "every lookup in well under 3 s",
        f"seconds by owner (given up at {LIMIT}): {seconds}",
        max(seconds.values()) <= 3,
    )


if sys.argv[1:] == ["inside"]:
    sys.exit(asyncio.run(main()))
try:
    code, said = cli(*LAB, "up", "--", "--memory-mib", 1024, "--row-cache-mib", 64, "--threads", 1)
    assert code == 0, said
    sys.exit(subprocess.run([BIN, *LAB, "exec", "--", sys.executable, __file__, "inside"], timeout=110).returncode)
finally:
    cli(*LAB, "down")
