"""A backup's node is killed twice, and it goes on through others. Its third node then freezes. It must give that up
after 20 s and keep its snapshot, for which owners wait only 60 s.
In the control no node is killed first."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BIN
from lib import ask, cluster, verdict

KILLS = 0 if os.environ.get("CONTROL") == "1" else 2


def opened(backup):
    found = []
    for fd in Path(f"/proc/{backup.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            found.append(os.readlink(fd))
    return found


def node_of(c, backup):
    """The node that has sent it rows which it has not read."""
    own, lines = opened(backup), [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    _, port = max((line[4][-8:], line[2][-4:]) for line in lines if line[3] == "01" and f"socket:[{line[9]}]" in own)
    return int(port, 16) - c.port


async def stop_in_copy(backup):
    """Lets it run until it writes a file through a new connection."""
    old = set(opened(backup))
    backup.send_signal(signal.SIGCONT)
    now = old
    while not ("socket" in str(now - old) and ".parquet" in str(now)):
        assert backup.poll() is None
        time.sleep(0.001)
        now = set(opened(backup))
    backup.send_signal(signal.SIGSTOP)
    await asyncio.sleep(1)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16", 8) as c:
        rows = "SELECT g, repeat(md5(g::text), 30) AS pad FROM generate_series(1, 200000) g"
        assert await ask(c, 1, f"CREATE TABLE large AS {rows}; CREATE TABLE written (n int)", 120) == []
        path = Path(c.root, "backup")
        backup = subprocess.Popen([BIN, "backup", path, "--url", c.url(1)], stderr=subprocess.PIPE, text=True)
        try:
            await stop_in_copy(backup)
            assert await ask(c, 1, "INSERT INTO written VALUES (1)") == []
            for _ in range(KILLS):
                c.kill(node := node_of(c, backup))
                c.start(node)
                assert not (problems := c.wait_healthy(60)), problems
                await stop_in_copy(backup)
            c.signal(node_of(c, backup), signal.SIGSTOP)
            backup.send_signal(signal.SIGCONT)
            since = time.monotonic()
            said = backup.communicate(timeout=200)[1]
        finally:
            backup.kill()
        print(f"it ended {time.monotonic() - since:.0f} s after the freeze")
        return verdict("it goes on", said, backup.returncode == 0 and "Starting again" not in said)


sys.exit(asyncio.run(main()))
