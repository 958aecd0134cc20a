"""Twelve nodes stand in three zones. One disk hangs, and nine seconds later another zone is killed. Three sound nodes are left in each
of two zones, so every row must be writable. In the control no disk hangs."""

import asyncio
import os
import sys
import tempfile

from cluster import Cluster
from hung_disk import prepare_to_hang
from lib import PORT, ask, verdict

ROWS = 30000


class Zoned(Cluster):
    def start(self, i):
        self.flags = f"--threads 1 --split-kib 512 --segment-kib 256 --zone z{i % 3}".split()
        super().start(i)


async def failed_updates(c):
    updates = (ask(c, 2, f"UPDATE t SET v = v + 1 WHERE id = {id}", 20) for id in range(0, ROWS, ROWS // 30))
    return sum(answer != [] for answer in await asyncio.gather(*updates))


async def main(c):
    assert c.wait_healthy(60) is None
    assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, v int, note text)") == []
    rows = f"SELECT g, 0, repeat(md5(g::text), 8) FROM generate_series(0, {ROWS - 1}) g"
    assert await ask(c, 1, f"INSERT INTO t {rows}") == []
    await asyncio.sleep(3)
    hang = prepare_to_hang(c, 3)
    if os.environ.get("CONTROL") != "1":
        hang.touch()
    assert await failed_updates(c) == 0
    await asyncio.sleep(9)
    c.kill(1, 4, 7, 10)
    failed = await failed_updates(c)
    hang.unlink(missing_ok=True)
    return verdict("no update fails", failed, failed == 0)


with tempfile.TemporaryDirectory() as root:
    zoned = Zoned(root, PORT, [], 12)
    try:
        sys.exit(asyncio.run(main(zoned)))
    finally:
        zoned.stop()
