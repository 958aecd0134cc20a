"""One link between two nodes drops its packets of over 1,500 bytes, as one switch port without jumbo frames would.
All other links are sound, so the two should go through a third after one stall, as they do for a link that is cut.
Instead they dial each other again every 2 s, a 5 kB write over that link always fails, and `status` is healthy.

With CONTROL=1 the link drops every packet. Needs root, for a network of its own."""

import asyncio
import os
import subprocess
import sys
import time

from firewall import install
from lib import PORT, ask, cluster, verdict

LARGEST = 0 if os.environ.get("CONTROL") == "1" else 1500


def narrow(one, other):
    for a, b in (one, other), (other, one):
        for port in "dport", "sport":
            rule = f"add rule ip t i ct mark {a} tcp {port} {PORT + 30 + b} meta length > {LARGEST} drop"
            subprocess.run(["nft", rule], check=True)


async def main():
    install()
    with cluster("--memory-mib 256 --threads 1") as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, '')") == []
        owner = int((await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = 't'"))[0][0])
        gateway, update = 7 if owner == 8 else 8, f"UPDATE t SET v = '{'x' * 5000}' WHERE k = 1"
        assert await ask(c, gateway, update) == []
        narrow(gateway, owner)
        for _ in range(2):
            began = time.monotonic()
            got = await ask(c, gateway, update, 40)
            print(f"after {time.monotonic() - began:.1f} s: {got or 'saved'}")
        status = c.status(1)
        print(f"status: healthy {status['healthy']}, problems {status['problems']}, notes {status.get('notes')}")
        return verdict("the second write is saved, through a detour", got or "saved", got == [])


if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
sys.exit(asyncio.run(main()))
