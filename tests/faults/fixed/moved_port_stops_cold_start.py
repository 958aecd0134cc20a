"""`up` moves a node's peer port if something else has taken it. But it tells each node only the first eight nodes'
ports. If three voters with higher ids are moved, they go on dialling each other's old ports, and the cold start
never ends. cluster.toml has forgotten those ports, so it does not help to free them and try again. `up`'s other
ports are PORT % 6000 + 20000 and + 26000."""

import json
import os
import shutil
import socket
import sys
import tempfile
import time
import tomllib

from cluster import cli
from lib import PORT, verdict

CONTROL = os.environ.get("CONTROL")  # Takes the ports of nodes that do not vote.
root = tempfile.mkdtemp(prefix="leasegrid-repro-")
D = f"{root}/cluster"


def up():
    return cli(
        "up",
        "--detach",
        "--dir",
        D,
        "--port",
        PORT,
        "--nodes",
        14,
        "--",
        "--memory-mib",
        256,
        "--threads",
        1,
        timeout=90,
    )


def main():
    assert (got := up())[0] == 0, got
    for i in range(1, 9):  # Maintenance of the first machines, after which others vote.
        assert cli("drain", i, "--dir", D)[0] == 0
    for i in range(1, 9):
        cli("drain", "--cancel", i, "--dir", D)
    time.sleep(2)
    voters = [node["id"] for node in json.loads(cli("status", "--json", "--dir", D)[1])["nodes"] if node["voter"]]
    cli("down", "--dir", D)
    moved = [i for i in range(14, 0, -1) if (i in voters) != bool(CONTROL)][:3]
    ports = {node["id"]: node["peer_port"] for node in tomllib.load(open(f"{D}/cluster.toml", "rb"))["nodes"]}
    others = [socket.create_server(("127.0.0.1", ports[i])) for i in moved]
    print("voters:", voters, "ports taken:", moved)
    got = up()
    if got[0]:
        print("status:", json.loads(cli("status", "--json", "--dir", D)[1])["problems"])
        [other.close() for other in others]
        cli("down", "--dir", D)
        print("once the ports are free again:", up())
    return verdict("the cluster starts", got, got[0] == 0)


try:
    sys.exit(main())
finally:
    cli("down", "--dir", D)
    shutil.rmtree(root)
