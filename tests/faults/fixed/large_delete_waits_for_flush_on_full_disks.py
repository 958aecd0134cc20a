"""The disks fill while a table with an index has rows in memory, so that its tablets take no more. Deletes by a
condition, and of the whole table, must still work at any size. It needs root."""

import asyncio
import os
import sys

from disks import small_disks
from lib import ask, verdict

ROWS = 450_000


async def main(c):
    assert await ask(c, 1, "CREATE TABLE events (k int PRIMARY KEY, n int UNIQUE, v text)") == []
    assert await ask(c, 1, f"INSERT INTO events SELECT g, g FROM generate_series(1, {ROWS}) g", 120) == []
    for i in c.members:  # 9% stays free, just under the reserve of a tenth
        disk = os.statvfs(c.disk(i))
        with open(f"{c.disk(i)}/ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, (disk.f_bavail - disk.f_blocks * 9 // 100) * disk.f_frsize)
    added = 0
    while not (refusal := await ask(c, 1, f"INSERT INTO events VALUES ({-added}, {-added}, repeat('x', 100000))")):
        added += 1
    assert "53100" in refusal, refusal
    got = [
        await ask(c, 1, "DELETE FROM events WHERE k > 0 AND n % 2 = 0", 120),
        await ask(c, 1, "SELECT count(*) FROM events"),
        await ask(c, 1, "DELETE FROM events", 120),
        await ask(c, 1, "SELECT count(*) FROM events"),
    ]
    expected = [[], [[str(ROWS // 2 + added)]], [], [["0"]]]
    return verdict(expected, got, got == expected)


with small_disks("tmpfs", 300, range(1, 9), "--segment-kib 512") as c:
    code = asyncio.run(main(c))
sys.exit(code)
