"""After `init` without --ids all nodes share one key, so a removed machine could come back under another id. Such a
key must never serve between machines: no node starts with it at an outside address, or joins with it from one. The
control joins over loopback."""

import os
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import cluster, verdict

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
CONTROL, OUTSIDE = os.environ.get("CONTROL") == "1", "10.1.0.1"
subprocess.run(f"ip link set lo up && ip address add {OUTSIDE} dev lo", shell=True, check=True)


def join(c, node, own, theirs):
    flags = f"--id {node} --machine m{node} --dir {c.dir(node)} --secrets {c.secrets} --local-nodes 8"
    flags += f" --peers 1={theirs}:{c.port + c.step + 1}"
    for step, port in enumerate(["sql", "peer", "http"]):
        flags += f" --{port}-addr {own}:{c.port + step * c.step + node}"
    c.spawn(node, [BIN, "node", *flags.split(), *c.flags])


def fate(c, node):
    deadline = time.monotonic() + 40
    while "joined; SQL at" not in (log := open(f"{c.dir(node)}.log").read()):
        if "init --ids" in log:
            return "refused"
        assert time.monotonic() < deadline, (node, log)
        time.sleep(0.1)
    return "joined"


with cluster("--memory-mib 256 --row-cache-mib 16 --listen 0.0.0.0", 7) as c:
    assert cli("remove", 7, "--dir", c.dir(1))[0] == 0
    c.kill(7)
    other = "127.0.0.1" if CONTROL else OUTSIDE
    join(c, 9, other, "127.0.0.1")
    join(c, 8, "127.0.0.1", other)
    got, expected = [fate(c, 9), fate(c, 8)], ["joined" if CONTROL else "refused"] * 2
    time.sleep(5)
    got.append([node["id"] for node in c.status(1)["nodes"] if node["state"] == "up"])
    expected.append([1, 2, 3, 4, 5, 6] + [8, 9] * CONTROL)
    c.kill(8, 9)
sys.exit(verdict(expected, got, got == expected))
