"""The example order service "keeps working when nodes die", but it sets no timeout on an open connection. When a
node's machine loses power, so that no reset comes, each request that draws a pooled connection to it hangs far past
the service's own 60 s of patience. In the control only the process dies. Needs root, a network of its own, and
psycopg_pool."""

import json
import os
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lib

CONTROL = os.environ.get("CONTROL") == "1"
SERVICE = Path(lib.__file__).parents[3] / "examples/orders/service.py"


def place(address, order):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return direct.open(f"{address}/orders", json.dumps({"id": order, "item": "crate"}).encode(), 75).status
    except OSError as error:
        return str(error)


def connections(port):
    return len(subprocess.check_output(["ss", "-Htn", "state", "established", f"dport = :{port}"]).splitlines())


with lib.cluster("--memory-mib 256 --row-cache-mib 16") as c:
    command = [sys.executable, SERVICE, "--port", "0", *map(c.url, c.running())]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as service:
        try:
            address = service.stdout.readline().split()[-1]
            time.sleep(2)
            node = max(c.running(), key=lambda i: connections(c.addr(i)[1]))
            port = c.addr(node)[1]
            print(f"node {node} has {connections(port)} of the pool's 8 connections")
            if not CONTROL:
                rules = f"type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop;"
                subprocess.run(["nft", f"table ip t {{ chain i {{ {rules} }}; }}"], check=True)
            c.kill(node)
            time.sleep(10)
            with ThreadPoolExecutor(24) as clients:
                failed = [reply for reply in clients.map(lambda n: place(address, n), range(24)) if reply != 200]
        finally:
            service.kill()
    sys.exit(lib.verdict("24 orders placed within 75 s", f"{24 - len(failed)} placed {failed}", not failed))
