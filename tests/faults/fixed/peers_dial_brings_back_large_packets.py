"""Every link of one node drops packets of over 1,500 bytes. It dials the owner again with small ones, but its first try
is lost, and the busy owner dials sooner. A 5 kB write must still be saved, and without a relay. The control drops none."""

import asyncio
import os
import subprocess
import sys

from firewall import install
from lib import PORT, ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, ''), (2, '')") == []
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
    narrow = max(node["id"] for node in c.status(1)["nodes"] if not node["voter"] and node["id"] != int(owner))
    at_owner, writer = await connect(c, int(owner)), await connect(c, narrow)
    update = f"UPDATE t SET v = '{'x' * 5000}' WHERE k = 1"
    await writer.q(update)
    links = [f"ct mark {narrow}", f"tcp dport {PORT + 30 + narrow}", f"tcp sport {PORT + 30 + narrow}"]
    every_other_dial = f"tcp dport {PORT + 30 + int(owner)} tcp option maxseg size 1200 numgen inc mod 2 0"
    for lost in [] if CONTROL else [every_other_dial, *(f"{link} meta length > 1500" for link in links)]:
        subprocess.run(["nft", f"add rule ip t i {lost} drop"], check=True)

    async def ask_every_node():
        while True:
            await at_owner.q("SELECT count(*) FROM leasegrid.queries")

    asking = asyncio.create_task(ask_every_node())
    await asyncio.wait_for(writer.q(update), 15)
    asking.cancel()
    detours = [line for line in open(f"{c.dir(narrow)}.log") if "the connection goes through" in line]
    return verdict("the write is saved with no detour", detours, not detours)


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
install()
with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
    sys.exit(asyncio.run(main(c)))
