"""Logging out of the console only makes the page forget its ticket. The node has no request that ends one, so a copy
can still be exchanged for a new ticket. The control replaces the password, which ends all tickets."""

import asyncio
import os
import signal
import sys
from pathlib import Path

import console
from cluster import cli
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main(c):
    ticket = console.get(c, 1, "login")["ticket"]
    if CONTROL:
        c.password += "2"
        Path(c.secrets, "password").write_text(c.password)
        for node in c.procs.values():
            node.send_signal(signal.SIGHUP)
        assert all(cli("check-secrets", "--dir", c.dir(i))[0] == 0 for i in c.members)
    else:
        print("logout:", console.get(c, 1, "logout", ticket))
    got = console.get(c, 1, "login", ticket)
    return verdict(401, got, got == 401)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
