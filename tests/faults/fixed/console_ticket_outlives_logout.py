"""Logging out of the console must end every ticket of that login, at every node and after a restart, and no other."""

import contextlib
import sys
import time
from pathlib import Path

import console
from lib import cluster, verdict


def restart(c):
    c.kill(1)
    c.start(1)
    while 1 in c.running():
        with contextlib.suppress(OSError):
            return console.get(c, 1, "login")["ticket"]
        time.sleep(0.05)


def refused(c, node, *tickets):
    return [console.get(c, node, "login", ticket) == 401 for ticket in tickets]


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    ticket, other = (console.get(c, 1, "login")["ticket"] for _ in range(2))
    copy = console.get(c, 1, "login", ticket)["ticket"]
    console.get(c, 1, "logout", ticket)
    got = {"at once": refused(c, 1, ticket, copy, other), "elsewhere": refused(c, 2, ticket, copy, c.password)}
    restart(c)
    got["restarted"] = refused(c, 1, ticket, copy, other)
    Path(c.dir(1), "logouts.toml").write_text("rot")
    time.sleep(1)
    got["damaged"] = refused(c, 1, ticket, copy, restart(c))
sys.exit(verdict("only the third gets in", got, all(own == [True, True, False] for own in got.values())))
