"""`restore` waited for ever if its node froze. It must fail, and drop its tables through another node."""

import asyncio
import os
import signal
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


# Its table can be read only once it has committed, and must then stay.
MOMENTS = {"SELECT 1 FROM pg_tables WHERE tablename = 't'": (1, [["0"]]), "SELECT 1 FROM t LIMIT 1": (0, [["1"]])}


async def main(moment, outcome):
    with cluster("--memory-mib 512 --row-cache-mib 16", 8) as c:
        rows = "SELECT g, repeat('x', 500) AS pad FROM generate_series(1, 300000) g"
        assert await ask(c, 1, f"CREATE TABLE t AS {rows}", 120) == []
        assert (said := cli("backup", f"{c.root}/backup", "--url", c.url(1)))[0] == 0, said
        assert await ask(c, 1, "DROP TABLE t") == []
        restore = subprocess.Popen([BIN, "restore", f"{c.root}/backup", "--url", c.url(2)])
        try:
            while await ask(c, 1, moment) != [["1"]]:
                assert restore.poll() is None
            if not CONTROL:
                c.signal(2, signal.SIGSTOP)
            code = restore.wait(120)
        except subprocess.TimeoutExpired:
            code = "still waiting"
        finally:
            restore.kill()
        got = (code, await ask(c, 1, "SELECT count(*) FROM pg_tables WHERE tablename = 't'"))
        expected = (0, [["1"]]) if CONTROL else outcome
        return verdict(expected, got, got == expected)


sys.exit(max(asyncio.run(main(*case)) for case in MOMENTS.items()))
