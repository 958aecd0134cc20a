"""A backup finishes at its first try, though clients write over half of a node's memory budget meanwhile. Here it is
slowed, as by a slow disk or a large table. The control has more memory."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from cluster import BIN
from lib import ask, cluster, connect, verdict

CONTROL = os.environ.get("CONTROL") == "1"


async def write(c, n):
    conn = await connect(c, n % 6 + 1)
    while True:
        await conn.q(f"UPDATE written{n} SET pad = repeat('x', 200000) WHERE id = 1")
        await asyncio.sleep(0.04)


async def main():
    with cluster(f"--memory-mib {2048 if CONTROL else 128} --row-cache-mib 16", 6) as c:
        rows = "SELECT g, repeat(md5(g::text), 8) AS pad FROM generate_series(1, 100000) g"
        assert await ask(c, 1, f"CREATE TABLE large AS {rows}", 120) == []
        for n in range(12):
            await ask(
                c, 1, f"CREATE TABLE written{n} (id int PRIMARY KEY, pad text); INSERT INTO written{n} VALUES (1)"
            )
        writers = [asyncio.create_task(write(c, n)) for n in range(12)]
        path, end = f"{c.root}/backup", time.monotonic() + 50
        backup = subprocess.Popen([BIN, "backup", path, "--url", c.url(1)], stderr=subprocess.PIPE, text=True)
        try:
            was_there = False
            while backup.poll() is None and time.monotonic() < end:
                is_there = os.path.exists(f"{path}/large")
                if is_there and not was_there:
                    backup.send_signal(signal.SIGSTOP)
                    await asyncio.sleep(12)
                    backup.send_signal(signal.SIGCONT)
                was_there = is_there
                await asyncio.sleep(0.001)
        finally:
            backup.kill()
        for writer in writers:
            writer.cancel()
        said = backup.communicate()[1]
        return verdict("a backup at the first try", said or "that", backup.returncode == 0 and "again" not in said)


sys.exit(asyncio.run(main()))
