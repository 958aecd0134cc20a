"""setval fails with 40001, which always means that nothing was saved, and yet it has set the sequence back. Its
node hears nothing from the others for 20 s, so the outcome is unknown, and the code turns that 40003 into 40001.
Other clients are then given numbers that were given before. (Needs root, for a private network namespace with
nftables.)"""

import asyncio
import os
import subprocess
import sys
import time

from cluster import Cluster
from lib import PORT, ask, cluster, connect, verdict
from pg import PgError

CONTROL, plain_start = os.environ.get("CONTROL"), Cluster.start


def start(c, i):  # Each node has a group id, so that the firewall can tell which connections it dials.
    os.setegid(5000 + i), plain_start(c, i), os.setegid(0)


def cut(pairs):
    """Drops what a sends to b, for each (a, b), and nothing else."""
    marks = "".join(f"ct state new meta skgid {5000 + i} ct mark set {i}\n" for i in range(1, 9))
    drops = "".join(
        f"ct mark {a} tcp dport {PORT + 30 + b} drop\nct mark {b} tcp sport {PORT + 30 + a} drop\n" for a, b in pairs
    )
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input="flush ruleset\ntable ip t {\nchain o { type filter hook output priority 0;\n"
        f"{marks}}}\nchain i {{ type filter hook input priority 0;\n{drops}}}\n}}\n",
    )


async def outcome(conn, sql):
    try:
        return await conn.one(sql)
    except PgError as e:
        return e.code


Cluster.start = start
cut([])


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 32 --threads 1") as c:
        await ask(c, 1, "CREATE SEQUENCE s")
        owners = {int(row[0]) for row in await ask(c, 1, "SELECT owner FROM leasegrid.tablets")}
        deaf, other = [n for n in reversed(c.members) if n not in owners][:2]
        conn = await connect(c, deaf)
        await conn.q("SELECT setval('s', 1000), nextval('s')")
        cut([] if CONTROL else [(n, deaf) for n in c.members if n != deaf])
        began = time.monotonic()
        said = await outcome(conn, "SELECT setval('s', 5)")
        cut([])
        after = int((await ask(c, other, "SELECT nextval('s')"))[0][0])
        got = f"setval answered {said} after {time.monotonic() - began:.0f} s, and the next value is {after}"
        return verdict(
            "5 and then 6, or 40003, or an error and then over 1001", got, said in ("5", "40003") or after > 1001
        )


sys.exit(asyncio.run(main()))
