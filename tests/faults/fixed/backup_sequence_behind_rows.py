"""A backup reads its sequences at its end, not in its snapshot. If a table that it has already copied is emptied
with TRUNCATE .. RESTART IDENTITY meanwhile (or dropped and made again), `backup` succeeds, and holds the old rows
with the restarted sequence. After a restore the sequence hands out the keys of those rows again."""

import asyncio
import os
import signal
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import ask, cluster, verdict

CONTROL = os.environ.get("CONTROL")
FLAGS = "--memory-mib 512 --row-cache-mib 16 --threads 1"


async def run(c, *statements):
    for sql in statements:
        assert not isinstance(got := await ask(c, 1, sql), str), (sql[:80], got)
    return got


async def main():
    with cluster(FLAGS, 6) as c:
        await run(
            c,
            "CREATE TABLE jobs (id serial PRIMARY KEY, v int)",
            "INSERT INTO jobs (v) SELECT generate_series(1, 100)",
            "CREATE TABLE shipments AS SELECT g, repeat('x', 200) AS pad FROM generate_series(1, 200000) g",
        )
        backup = subprocess.Popen([BIN, "backup", f"{c.root}/backup", "--url", c.url(2)])
        try:
            while not os.path.exists(f"{c.root}/backup/shipments") and backup.poll() is None:
                time.sleep(0.001)
            backup.send_signal(signal.SIGSTOP)  # It stands for a table that takes longer.
            await run(c, "TRUNCATE jobs" if CONTROL else "TRUNCATE jobs RESTART IDENTITY")
        finally:
            backup.send_signal(signal.SIGCONT)
        if backup.wait():
            return verdict("a failed backup, or a consistent one", "it failed", True)
        await run(c, "DROP TABLE jobs, shipments")
        print(cli("restore", f"{c.root}/backup", "--url", c.url(1)))
        print("restored rows, highest id:", await run(c, "SELECT count(*), max(id) FROM jobs"))
        got = await ask(c, 1, "INSERT INTO jobs (v) VALUES (0) RETURNING id")
        return verdict("an id that no restored row has", got, isinstance(got, list))


sys.exit(asyncio.run(main()))
