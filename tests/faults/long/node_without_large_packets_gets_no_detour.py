"""Every link of one node drops packets of over 1,500 bytes. No relay helps, yet a 5 kB write through it must be
saved. The control drops none."""

import asyncio
import os
import subprocess
import sys

from firewall import install
from lib import PORT, ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, '')") == []
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'")
    narrow = max(node["id"] for node in c.status(1)["nodes"] if not node["voter"] and node["id"] != int(owner))
    links = [f"ct mark {narrow}", f"tcp dport {PORT + 30 + narrow}", f"tcp sport {PORT + 30 + narrow}"]
    update = f"UPDATE t SET v = '{'x' * 5000}' WHERE k = 1"
    assert await ask(c, narrow, update) == []
    for link in [] if CONTROL else links:
        subprocess.run(["nft", f"add rule ip t i {link} meta length > 1500 drop"], check=True)
    got = await ask(c, narrow, update, 15)
    print("status:", c.status(int(owner))["problems"])
    return verdict("the write is saved", got, got == [])


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
install()
with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
    sys.exit(asyncio.run(main(c)))
