"""A node that is cut off from all the others answers 200 "ready" on /readyz for as long as the cut lasts, although
the cluster has taken it for dead and it can answer no statement. A load balancer that checks /readyz, as the manual
advises, goes on sending it clients, and they hang. Its metrics meanwhile say that no node is down. (Needs root, for
a private network namespace with nftables.)"""

import asyncio
import os
import re
import subprocess
import sys
import urllib.request

from lib import ask, cluster, verdict

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))
subprocess.run("ip link set lo up".split(), check=True)

CONTROL, GROUP = os.environ.get("CONTROL"), 4242


def get(c, path):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{c.port + 2 * c.step + 8}{path}", timeout=5
        ) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --threads 1") as c:
        c.kill(8)
        own = os.getegid()
        os.setegid(GROUP)  # So that the firewall can tell which connections node 8 dials.
        c.start(8)
        os.setegid(own)
        assert not (problems := c.wait_healthy(60)), problems
        assert await ask(c, 8, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)") == []
        first, eighth = c.port + c.step + 1, c.port + c.step + 8
        if not CONTROL:
            subprocess.run(
                ["nft", "-f", "-"],
                check=True,
                text=True,
                input=f"""table inet cut {{ chain out {{
                type filter hook output priority 0
                tcp dport {eighth} drop
                tcp sport {eighth} drop
                meta skgid {GROUP} tcp dport {first}-{eighth} drop
            }}
            }}""",
            )
        await asyncio.sleep(30)
        state = next(n["state"] for n in c.status(1)["nodes"] if n["id"] == 8)
        print(
            f"after 30 s the cluster says that node 8 is {state}; node 1 answers",
            await ask(c, 1, "SELECT * FROM t WHERE id = 1", 10),
        )
        answer = await ask(c, 8, "SELECT * FROM t WHERE id = 1", 10)
        print(
            "node 8 answers:",
            answer,
            "| its metrics:",
            re.findall(r'leasegrid_nodes\{state="(?:up|down)"\} \d+', get(c, "/metrics")[1]),
        )
        ready, serves = get(c, "/readyz"), answer == [["1"]]
        return verdict("200" if serves else "503 and a reason", ready, (ready[0] == 200) == serves)


sys.exit(asyncio.run(main()))
