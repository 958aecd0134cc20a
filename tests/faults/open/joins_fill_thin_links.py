"""The bulk budget never falls under 4 Mbit/s, whatever the link carries. So on links of 3 Mbit/s the cluster's own
joins keep a standing queue of hundreds of milliseconds, and renewals between healthy nodes wait in it. The control
has links of 6 Mbit/s, as full. Needs root, for `leasegrid lab`."""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import PORT, verdict
from pg import Conn, PgError

LAB = ["lab", "--name", f"transport-{PORT}"]
RATE, ROWS = "6mbit" if os.environ.get("CONTROL") == "1" else "3mbit", 100000


async def main():
    urls = [re.match(r"postgresql://\w+:(\w+)@([\d.]+):(\d+)", url).groups() for url in cli(*LAB, "urls")[1].split()]

    def open_at(node):
        return Conn.open(urls[node - 1][1], int(urls[node - 1][2]), urls[node - 1][0])

    admin, times, lost = await open_at(1), [], []
    await admin.q("CREATE TABLE held (k int PRIMARY KEY); CREATE TABLE j (k int PRIMARY KEY, f int, v text)")
    await admin.q(
        "COPY j FROM STDIN", "".join(f"{k}\t{k * 7919 % ROWS}\t{os.urandom(100).hex()}\n" for k in range(ROWS)).encode()
    )
    await asyncio.sleep(15)
    cli(*LAB, "shape", "--rate", RATE)

    async def hold(node):
        conn = await open_at(node)
        try:
            await conn.q(f"SELECT lease_acquire('held', {node})")
            while True:
                await asyncio.sleep(0.1)
                began = time.monotonic()
                await conn.q("SELECT lease_renew()")
                times.append(time.monotonic() - began)
        except PgError as e:
            lost.append(e.code)

    async def join(node):
        conn = await open_at(node)
        while True:
            with contextlib.suppress(PgError):
                await conn.q(f"SELECT count(*), max(x.v || y.v) > '' FROM j x JOIN j y ON x.f = (y.f + 1) % {ROWS}")

    async def measure(seconds):
        times.clear()
        await asyncio.sleep(seconds)
        return [round(1000 * sorted(times)[int(len(times) * part)]) for part in (0.5, 0.99)]

    tasks = [asyncio.create_task(hold(node)) for node in range(1, 9)]
    idle = await measure(3)
    tasks += [asyncio.create_task(join(node)) for node in (1, 2, 3)]
    await asyncio.sleep(15)  # for the budgets to find the new rate
    busy = await measure(15)
    print(f"{RATE}: idle median and p99 {idle} ms; load average {os.getloadavg()[0]:.0f}")
    return verdict(
        "p99 under 200 ms beside joins, no lease lost",
        f"median and p99 {busy} ms, lost {lost}",
        busy[1] < 200 and not lost,
    )


if sys.argv[1:] == ["inside"]:
    sys.exit(asyncio.run(main()))
try:
    code, said = cli(*LAB, "up", "--", "--memory-mib", 2048, "--row-cache-mib", 64, "--threads", 1, "--split-kib", 4096)
    assert code == 0, said
    sys.exit(subprocess.run([BIN, *LAB, "exec", "--", sys.executable, __file__, "inside"], timeout=110).returncode)
finally:
    cli(*LAB, "down")
