"""On links of 100 Mbit/s, one session COPYs 60 MB into a table that has rows. Another session of the same node,
which holds a default lease on a row of a different table with the same owner, runs BEGIN; UPDATE; COMMIT. Its
commit of a hundred bytes may not leave the node until the whole load has, since calls of one type leave in order.
It waits over five seconds, cannot renew meanwhile, and fails with 55L01: a healthy holder has lost its lease to the
cluster's own load. Needs root, for `leasegrid lab`."""

import asyncio
import os
import re
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import PORT, verdict
from pg import Conn, PgError

LAB = ["lab", "--name", f"transport-{PORT}"]


async def copy_both_ways(loader, parts):
    """Small statements go through the log, in one large commit. A large one writes segments."""
    await loader.q("BEGIN")
    for part in parts[:6]:
        await loader.q("COPY big FROM STDIN", part)
    await loader.q("COMMIT")
    await loader.q("COPY big FROM STDIN", b"".join(parts[6:]))


async def main():
    urls = [re.match(r"postgresql://\w+:(\w+)@([\d.]+):(\d+)", url).groups() for url in cli(*LAB, "urls")[1].split()]

    def open_at(node):
        return Conn.open(urls[node - 1][1], int(urls[node - 1][2]), urls[node - 1][0])

    admin = await open_at(1)
    await admin.q("CREATE TABLE big (k int PRIMARY KEY, v text); INSERT INTO big VALUES (0, '')")
    for i in range(30):
        await admin.q(f"CREATE TABLE orders{i} (k int PRIMARY KEY, n int); INSERT INTO orders{i} VALUES (1, 0)")
        owners = dict(await admin.q("SELECT table_name, owner FROM leasegrid.tablets"))
        if owners[table := f"orders{i}"] == owners["big"]:
            break
    gateway = int(owners["big"]) % 8 + 1
    # The control sends the same load to the same owner, but through another node.
    holder, loader = (
        await open_at(gateway),
        await open_at(gateway % 8 + 1 if os.environ.get("CONTROL") == "1" else gateway),
    )
    rows = [f"{k}\t{os.urandom(500).hex()}\n" for k in range(1, 120000)]
    parts = ["".join(rows[at : at + 10000]).encode() for at in range(0, len(rows), 10000)]
    load, outcomes, slowest = asyncio.create_task(copy_both_ways(loader, parts)), {}, 0
    while not load.done():
        began, outcome = time.monotonic(), "saved"
        try:
            await holder.q(f"SELECT lease_acquire('{table}', 1)")
            await holder.q(f"BEGIN; UPDATE {table} SET n = n + 1 WHERE k = 1; COMMIT")
            await holder.q("SELECT lease_release()")
        except PgError as e:
            outcome = e.code
            holder.close()
            holder = await open_at(gateway)
        outcomes[outcome], slowest = outcomes.get(outcome, 0) + 1, max(slowest, time.monotonic() - began)
    load.result()
    print(f"slowest leased update {slowest:.1f} s; load average {os.getloadavg()[0]:.0f}")
    return verdict("every leased update saved", outcomes, list(outcomes) == ["saved"])


if sys.argv[1:] == ["inside"]:
    sys.exit(asyncio.run(main()))
try:
    code, said = cli(*LAB, "up", "--rate", "100mbit", "--", "--memory-mib", 2048, "--row-cache-mib", 64, "--threads", 1)
    assert code == 0, said
    sys.exit(subprocess.run([BIN, *LAB, "exec", "--", sys.executable, __file__, "inside"], timeout=100).returncode)
finally:
    cli(*LAB, "down")
