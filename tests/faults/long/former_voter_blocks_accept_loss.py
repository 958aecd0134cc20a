"""A voter is away for a few seconds, is replaced, and comes back. Later all five voters lose their files of control. `accept-loss`
must bring the cluster back, as it does in the control, where the voters have never changed. With DRAIN=1 the former voter was
drained instead, and with COLD=1 every node restarts. With REMOVE=1 COLD=1 three more of the first voters have since been removed."""

import asyncio
import os
import re
import shutil
import sys

from cluster import cli
from lib import ask, cluster, verdict


def voters(c):
    return [node["id"] for node in c.status(8)["nodes"] if node["voter"]]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 11 if os.environ.get("REMOVE") else 8) as c:
        assert await ask(c, 1, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        if not os.environ.get("CONTROL"):
            if os.environ.get("DRAIN"):
                print(cli("drain", "--dir", c.dir(8), 1))
            else:
                c.kill(1)
            while 1 in (now := voters(c)) or len(now) != 5:
                await asyncio.sleep(0.5)
            c.start(1)
        assert not c.wait_healthy(20)
        for i in (2, 3, 4) if os.environ.get("REMOVE") else ():
            assert cli("drain", "--dir", c.dir(8), i)[0] == cli("remove", "--dir", c.dir(8), i)[0] == 0
            c.members.remove(i)
            c.kill(i)
        assert not c.wait_healthy(20)
        lost = voters(c)
        c.kill(*(c.members if os.environ.get("COLD") else lost))
        for i in lost:
            for folder in "control", "copies":
                shutil.rmtree(f"{c.dir(i)}/{folder}")
        for i in c.members:
            c.start(i)
        await asyncio.sleep(5)
        print(said := cli("accept-loss", "--dir", c.dir(8), timeout=20)[1])
        for code in re.findall(r"--confirm (\w+)", said):
            print(cli("accept-loss", "--dir", c.dir(8), "--confirm", code, timeout=20)[1])
        got = c.wait_healthy(15), await ask(c, 8, "TABLE t", 5)
        return verdict("no problem, and the row", got, got == (None, [["1"]]))


sys.exit(asyncio.run(main()))
