"""A cluster's directories are copied, as for a rehearsal. The copy is started at other addresses, and its `peers` name only
those. The original must keep its rows and its nodes, and go on answering. CONTROL=1 does not start the copy."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
COPY = 100  # The copy of node i is process COPY + i, and its ports are that much higher.


def start_copy(c, i, seeds):
    def address(offset):
        return f"127.0.0.1:{PORT + COPY + offset}"

    peers = ",".join(f"{m}={address(30 + m)}" for m in seeds)
    own = f"--id {i} --machine copy{i} --peer-addr {address(30 + i)} --sql-addr {address(i)} --http-addr {address(60 + i)}"
    places = ["--dir", f"{c.root}/copy/node-{i}", "--secrets", c.secrets]
    c.spawn(COPY + i, [BIN, "node", *own.split(), *places, "--peers", peers, "--local-nodes", 8, *c.flags])


def start_original(c):
    for i in c.members:
        c.start(i)
    assert not (problems := c.wait_healthy(40)), problems


async def main(c):
    assert await ask(c, 1, "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)") == []
    await asyncio.sleep(1)
    c.stop()
    subprocess.run("mkdir snapshot && cp -a node-? snapshot", shell=True, cwd=c.root, check=True)
    start_original(c)
    assert await ask(c, 1, "INSERT INTO orders VALUES (2)") == []
    for order, seeds, pause in (
        (c.members[::-1], (1, 2, 3), 0.3),
        (c.members, c.members, 0),
        (c.members, (1, 2, 3), 0),
    ):
        subprocess.run("rm -rf copy && cp -a snapshot copy", shell=True, cwd=c.root, check=True)
        for i in () if CONTROL else order:
            start_copy(c, i, seeds)
            await asyncio.sleep(pause)
        for _ in range(5):
            copies = [ask(c, COPY + i, "DELETE FROM orders", 2) for i in c.members]
            await asyncio.gather(asyncio.sleep(2), *copies)
        answers = await asyncio.gather(*(ask(c, i, "SELECT id FROM orders ORDER BY id", 6) for i in c.members))
        harm = {i: own for i, own in zip(c.members, answers, strict=False) if own != [["1"], ["2"]]}
        members = await ask(c, 1, "SELECT sql_addr FROM leasegrid.nodes", 3)
        if isinstance(members, list) and (alien := [own for [own] in members if int(own.split(":")[1]) > PORT + COPY]):
            harm["members from the copy"] = alien
        c.kill(*(COPY + i for i in c.members))
        if harm:
            print("problems 20 s after the copy has stopped:", c.wait_healthy(20), "exits:", c.exits)
            break
    return verdict("each node of the original has both rows", harm or "that", not harm)


with cluster("--memory-mib 256 --row-cache-mib 16") as c:
    sys.exit(asyncio.run(main(c)))
