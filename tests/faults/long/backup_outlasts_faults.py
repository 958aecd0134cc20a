"""Beside transfers, and while one node after another is killed, its own among them, a slow backup finishes on its first
snapshot. The restore has every row once, and the total of that snapshot."""

import asyncio
import itertools
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BIN, cli
from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS = 300_000
DIGEST = "SELECT count(*), count(DISTINCT id), sum(n), sum(length(pad)) FROM {}"
TABLES = ("accounts", "savings")


async def transfer(c):
    while True:
        conn = await connect(c, random.choice([node for node in c.members if node in c.procs]))
        try:
            while True:
                one, other = random.sample(range(1, ROWS + 1), 2)
                await conn.q(
                    f"UPDATE accounts SET n = n - 1 WHERE id = {one}; UPDATE savings SET n = n + 1 WHERE id = {other}"
                )
        except PgError:
            conn.close()


async def slow_down(backup):
    while backup.poll() is None:
        backup.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.2)
        backup.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.05)


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16", 8) as c:
        for table in TABLES:
            assert await ask(c, 1, f"CREATE TABLE {table} (id int PRIMARY KEY, n int, pad text)") == []
            for first in range(1, ROWS, 20_000):
                rows = f"SELECT g, 0, repeat(md5(g::text), 15) FROM generate_series({first}, {first + 19_999}) g"
                assert await ask(c, 1, f"INSERT INTO {table} {rows}", 120) == []
        assert await ask(c, 1, "CREATE TABLE untouched (id int)") == []
        writers = [asyncio.create_task(transfer(c)) for _ in range(4)]
        path, kills = Path(c.root, "backup"), 0
        backup = subprocess.Popen([BIN, "backup", path, "--url", c.url(1)], stderr=subprocess.PIPE, text=True)
        try:
            while not (path / "accounts").exists():
                assert backup.poll() is None
                await asyncio.sleep(0.001)
            slowing, end = asyncio.create_task(slow_down(backup)), time.monotonic() + 300
            # Only a backup that starts again has this row.
            assert await ask(c, 1, "INSERT INTO untouched VALUES (1)") == []
            for node in itertools.cycle(c.members):
                await asyncio.sleep(1)
                if backup.poll() is not None or time.monotonic() > end:
                    break
                c.kill(node)
                kills += 1
                await asyncio.sleep(3)
                c.start(node)
            slowing.cancel()
        finally:
            backup.kill()
        print(f"{kills} kills\n{backup.communicate()[1]}")
        for writer in writers:
            writer.cancel()
        if backup.returncode != 0:
            return verdict("a backup", "none", False)
        assert not (problems := c.wait_healthy(120)), problems
        assert await ask(c, 1, "DROP TABLE accounts, savings, untouched", 60) == []
        assert (said := cli("restore", path, "--url", c.url(1)))[0] == 0, said
        [one], [other] = [await ask(c, 1, DIGEST.format(table), 60) for table in TABLES]
        [[late]] = await ask(c, 1, "SELECT count(*) FROM untouched")
        got = [int(a) + int(b) for a, b in zip(one, other, strict=True)] + [int(late)]
        expected = [2 * ROWS, 2 * ROWS, 0, 2 * ROWS * 480, 0]
        return verdict(expected, got, got == expected and kills > 1)


sys.exit(asyncio.run(main()))
