"""A node's sync fails as on a full thin device, and its log says that it takes no more writes. Until the cluster has
set it aside, `status` must not be healthy. In the control no sync fails. Needs root and strace."""

import os
import subprocess
import sys
import time
from pathlib import Path

from lib import cluster, verdict

NODE = 7
CALLS = "pwrite64,fsync,fdatasync"

with cluster("--memory-mib 256 --row-cache-mib 16", 7) as c:
    if os.environ.get("CONTROL"):
        sys.exit(verdict("no problems", problems := c.wait_healthy(60), not problems))
    strace = f"strace -qq -f -o /dev/null -p {c.procs[NODE].pid} -e trace={CALLS} -e inject={CALLS}:error=ENOSPC"
    with subprocess.Popen(strace.split()) as tracer:
        try:
            deadline = time.monotonic() + 60
            while "takes no more writes" not in Path(c.root, f"node-{NODE}.log").read_text():
                assert time.monotonic() < deadline, "no sync has failed"
                time.sleep(0.02)
            status = c.status(1)
        finally:
            tracer.kill()
    states = {node["id"]: node["state"] for node in status["nodes"]}
    got = status["healthy"], states.get(NODE), status["problems"]
    sys.exit(verdict("not healthy, unless the node is set aside", got, not got[0] or got[1] == "stalled"))
