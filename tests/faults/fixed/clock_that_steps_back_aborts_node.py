"""A node's monotonic clock steps back, as a virtual machine's can. The node must live on, and answer."""

import asyncio
import os
import signal
import sys
from pathlib import Path

from cluster import FAKETIME
from lib import ask, cluster, verdict

with cluster("--memory-mib 256 --row-cache-mib 16", nodes=6) as c:
    offset = Path(c.root, "offset")
    offset.write_text("+0")
    c.kill(6)
    os.environ.update(LD_PRELOAD=FAKETIME, FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_NO_CACHE="1")
    c.start(6)
    del os.environ["LD_PRELOAD"]
    assert not c.wait_healthy(60)
    assert asyncio.run(ask(c, 6, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")) == []
    c.freeze(6)
    offset.write_text("-3")
    c.signal(6, signal.SIGCONT)
    got = asyncio.run(ask(c, 6, "SELECT id FROM t")), c.running()
sys.exit(verdict("the row, and six nodes", got, got == ([["1"]], c.members)))
