"""A host's name has an IPv6 and an IPv4 address, and nodes listen on IPv4. The IPv6 address refuses, or drops packets
as a firewall does. Either way the cluster must be founded, and commands must reach it. The control has only IPv4."""

import asyncio
import os
import socket
import subprocess
import sys
import tempfile

from cluster import BIN, Cluster, cli
from lib import PORT, ask, verdict

# For an /etc/hosts of its own.
if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))


class DualStack(Cluster):
    def start(self, i):
        peers = ",".join(f"{m}=db.test:{self.port + 30 + m}" for m in self.members)
        flags = f"--id {i} --machine m{i} --dir {self.dir(i)} --secrets {self.secrets} --local-nodes 8 --peers {peers}"
        flags += f" --listen 127.0.0.1 --sql-addr db.test:{self.port + i} --http-addr db.test:{self.port + 60 + i}"
        with open(f"{self.root}/node-{i}.log", "ab") as log:
            self.procs[i] = subprocess.Popen([BIN, "node", *flags.split(), *self.flags], stdout=log, stderr=log)


def silent_port(port):
    """A listener whose queue is full drops every further SYN."""
    listener = socket.create_server(("::1", port), family=socket.AF_INET6, backlog=0)
    return listener, socket.create_connection(("::1", port))


def found(root, port):
    """What making a table gives, and the exit codes of `status` over HTTP and over SQL."""
    c = DualStack(f"{root}/{port}", port, "--memory-mib 256 --row-cache-mib 8".split())
    try:
        c.wait_healthy(15)
        ways = [["--dir", c.dir(1)], ["--url", c.url(1).replace("127.0.0.1", "db.test")]]
        codes = [cli("status", *way, timeout=10)[0] for way in ways]
        return [asyncio.run(ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY)", 15)), *codes]
    finally:
        c.stop()


with tempfile.TemporaryDirectory() as root:
    with open(f"{root}/hosts", "w") as hosts:
        hosts.write("127.0.0.1 db.test\n" + "::1 db.test\n" * (not os.environ.get("CONTROL")))
    subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
    got = {"refuses": found(root, PORT)}
    silent = [silent_port(PORT + 100 + base + i) for base in (0, 30, 60) for i in range(1, 9)]
    got["drops"] = found(root, PORT + 100)
sys.exit(verdict("[[], 0, 0] in both", got, all(each == [[], 0, 0] for each in got.values())))
