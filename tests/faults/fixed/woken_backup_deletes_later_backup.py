"""A `backup` is paused, and loses its connections. The operator deletes its directory, as the manual says, and takes
another backup there. The first then wakes, and must leave that one whole. With CONTROL=1 it is killed instead."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from cluster import BIN, cli
from lib import cluster, connect, verdict


def files(backup):
    return {str(path): path.is_file() and hash(path.read_bytes()) for path in backup.rglob("*")}


async def main(c):
    conn, url, backup = await connect(c, 1), f"--url={c.url(1)}", Path(c.root, "backup")
    for n in range(12):
        await conn.q(f"CREATE TABLE t{n} AS SELECT g, md5(g::text) FROM generate_series(1, 5000) g")
    with subprocess.Popen([BIN, "backup", url, backup]) as first:
        try:
            while not any(backup.glob("t*")):
                assert first.poll() is None
            first.send_signal(signal.SIGSTOP)
            os.waitpid(first.pid, os.WUNTRACED)
            await conn.q("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
            shutil.rmtree(backup)
            assert (second := cli("backup", url, backup))[0] == 0, second
            saved = files(backup)
            await conn.q(f"TRUNCATE {', '.join(f't{n}' for n in range(12))}")
            first.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGCONT)
            first.wait(90)
        finally:
            first.kill()
    changed = sorted({path for path, _ in saved.items() ^ files(backup).items()})
    return verdict("no file changed", changed, not changed)


with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    sys.exit(asyncio.run(main(c)))
