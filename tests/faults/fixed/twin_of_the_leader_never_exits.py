"""An empty node is started by mistake with the id of the node that leads. The two take each other's connections, so one must exit,
although the twin cannot reach the leader. The control's twin has the id of a voter that does not lead."""

import asyncio
import os
import subprocess
import sys

from cluster import BIN
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --threads 1", 8) as c:
        await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        leader = c.status(1)["leader"]
        id = leader % 5 + 1 if CONTROL else leader
        flags = {
            "id": id,
            "machine": "m9",
            "dir": f"{c.root}/ninth",
            "secrets": c.secrets,
            "local-nodes": 8,
            "peers": ",".join(f"{m}=127.0.0.1:{c.port + c.step + m}" for m in c.members if m != id),
            "peer-addr": f"127.0.0.1:{c.port + c.step + 9}",
            "sql-addr": f"127.0.0.1:{c.port + 9}",
            "http-addr": f"127.0.0.1:{c.port + 2 * c.step + 9}",
        }
        command = [BIN, "node", *(f"--{k}={v}" for k, v in flags.items()), *c.flags]
        c.procs[9] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        for _ in range(70):
            await asyncio.sleep(1)
            if (left := sum(c.procs[i].poll() is None for i in (9, id))) < 2:
                break
        with open(f"{c.root}/node-{id}.log") as log:
            said = log.read()
        print(f"node {id} logged {len(said.splitlines())} lines, and {said.count('could not flush')} failed flushes")
        return verdict("one of the two exits within 70 s", f"{left} running", left == 1)


sys.exit(asyncio.run(main()))
