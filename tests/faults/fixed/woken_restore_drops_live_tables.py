"""A `restore` is paused. The operator drops its tables, as their error advises, and restores again. When the first
command wakes, it must leave the second one's tables alone. With CONTROL=1 it is killed instead."""

import asyncio
import os
import signal
import subprocess
import sys

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"
NAMES = [f"t{n}" for n in range(12)]


async def main(c):
    conn, url, backup = await connect(c, 1), f"--url={c.url(1)}", f"{c.root}/backup"
    for name in NAMES:
        await conn.q(f"CREATE TABLE {name} (id int, note text)")
        await conn.q(f"INSERT INTO {name} SELECT g, md5(g::text) FROM generate_series(1, 5000) g")
    assert cli("backup", url, backup)[0] == 0
    await conn.q(f"DROP TABLE {', '.join(NAMES)}")
    first = subprocess.Popen([BIN, "restore", url, backup], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        while not await conn.q("SELECT 1 FROM pg_class WHERE relname = 't0'"):
            assert first.poll() is None
        first.send_signal(signal.SIGSTOP)
        assert "55000" in (advice := await ask(c, 1, "SELECT count(*) FROM t0")), advice
        await conn.q(f"DROP TABLE {', '.join(NAMES)}")
        assert (second := cli("restore", url, backup))[0] == 0, second
        await conn.q("INSERT INTO t0 VALUES (0, 'saved after the second restore')")
        first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
        print("the first restore said:", first.communicate(timeout=60)[0].decode())
    finally:
        first.kill()
    got = await ask(c, 1, f"SELECT count(*) FROM (TABLE {' UNION ALL TABLE '.join(NAMES)}) every")
    return verdict("60001 rows", got, got == [["60001"]])


with cluster("--memory-mib 512 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(asyncio.wait_for(main(c), 150)))
