"""CREATE INDEX on a table of many segments fills its node's commit lane, on which large changes of the map also travel.

When another node then restarts, tablets reopen. The index's node does not learn that, and so cannot renew its clients'
leases. Small segments and thin links stand in for a large table. Needs root. CONTROL=1 builds no index.
"""

import asyncio
import collections
import functools
import os
import re
import signal
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import PORT, verdict
from pg import Conn, PgError

CONTROL = os.environ.get("CONTROL") == "1"
LAB = ["lab", "--name", f"index-{PORT}"]
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1 --split-kib 3 --segment-kib 16 --load-tasks 12".split()
ROWS, COLUMNS = 100_000, 100


@functools.cache
def urls() -> list[tuple[str, str, str]]:
    return re.findall(r"postgresql://\w+:(\w+)@([\d.]+):(\d+)", cli(*LAB, "urls")[1])


async def connect(node: int) -> Conn:
    password, host, port = urls()[node - 1]
    return await Conn.open(host, int(port), password)


def restart(node: int) -> None:
    os.kill(int(re.findall(rf"node {node}, machine \d+, pid (\d+)", cli(*LAB, "status")[1])[0]), signal.SIGKILL)
    time.sleep(1)
    cli(*LAB, "up")


async def main() -> int:
    began, admin = time.monotonic(), await connect(1)
    await admin.q(f"CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'c{n} bigint' for n in range(COLUMNS))})")
    values = ", ".join(f"i * 1000000007::bigint * {n + 1}" for n in range(COLUMNS))
    await admin.q(f"INSERT INTO wide SELECT i, {values} FROM generate_series(1, {ROWS}) i")
    epochs = "SELECT count(*), sum(epoch) FROM leasegrid.tablets"
    last, deadline = None, time.monotonic() + 12
    while (seen := await admin.q(epochs)) != last and time.monotonic() < deadline:
        last = seen
        await asyncio.sleep(1.5)
    victim, builder, other = (
        int(n) for (n,) in await admin.q("SELECT id FROM leasegrid.nodes WHERE NOT voter ORDER BY id")
    )
    keys = range(1, ROWS, ROWS // 40)
    print(
        f"After {time.monotonic() - began:.0f} s there are {seen[0][0]} tablets. The index goes through node {builder}."
    )
    assert cli(*LAB, "shape", "--rate", "10mbit")[0] == 0

    lost, slowest = collections.Counter(), collections.Counter()

    async def hold(node: int, conn: Conn) -> None:
        while True:
            await asyncio.sleep(0.5)
            sent = time.monotonic()
            try:
                await conn.q("SELECT lease_renew()")
            except PgError as e:
                lost[node, e.code] += 1
                return
            finally:
                slowest[node] = max(slowest[node], round(time.monotonic() - sent, 1))

    holders = [(node, await connect(node)) for node in (builder, other) * (len(keys) // 2)]
    building, watcher = await connect(builder), await connect(other)
    await asyncio.gather(
        *(conn.q(f"SELECT lease_acquire('wide', {key})") for (_, conn), key in zip(holders, keys, strict=False))
    )
    tasks = [asyncio.create_task(hold(*holder)) for holder in holders]
    if not CONTROL:
        building.send("CREATE INDEX ON wide (c0)")
    await asyncio.sleep(2)
    queued = await watcher.one(f"SELECT sum(commit_bytes_queued) FROM leasegrid.links WHERE peer = {builder}")
    print(
        f"{int(queued) / 1e6:.1f} MB wait for node {builder} on the commit lane. Node {victim} is restarted, up to twice."
    )
    for seconds in 6, 14:
        if not lost:
            await asyncio.to_thread(restart, victim)
            await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
    await asyncio.sleep(1)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    got = f"failures by node: {dict(lost)}; slowest renewal by node, in s: {dict(slowest)}"
    expected = f"the {len(holders) // 2} holders at each of nodes {builder} and {other} keep their leases, and renew within 4 s"
    return verdict(expected, got, not lost and max(slowest.values()) < 4)


if sys.argv[1:] == ["inside"]:
    sys.exit(asyncio.run(main()))
try:
    code, said = cli(*LAB, "up", "--machines", 8, "--rate", "none", "--", *FLAGS)
    assert code == 0, said
    sys.exit(subprocess.run([BIN, *LAB, "exec", "--", sys.executable, sys.argv[0], "inside"], timeout=240).returncode)
finally:
    cli(*LAB, "down")
