"""Twelve nodes stand in three zones. A voter's disk hangs, and three seconds later another zone, with two voters, is killed. Seven
sound nodes are left, so every row must be writable again. In the control no disk hangs."""

import asyncio
import os
import sys
import tempfile
from collections import Counter

from cluster import Cluster
from hung_disk import prepare_to_hang
from lib import PORT, ask, verdict

TABLES = [f"t{i}" for i in range(12)]


class Zoned(Cluster):
    def start(self, i):
        self.flags = f"--threads 1 --memory-mib 256 --row-cache-mib 16 --zone z{i % 3}".split()
        super().start(i)


async def main(c):
    assert c.wait_healthy(60) is None
    hang = prepare_to_hang(c, 3)
    for table in TABLES:
        assert await ask(c, 2, f"CREATE TABLE {table} (id int PRIMARY KEY)") == []
    assert c.wait_healthy(60) is None
    voters = [node["id"] for node in c.status(2)["nodes"] if node["voter"]]
    [(zone, count)] = Counter(node % 3 for node in voters if node % 3).most_common(1)
    assert 3 in voters and count == 2, voters
    if os.environ.get("CONTROL") != "1":
        hang.touch()
    await asyncio.sleep(3)
    c.kill(*(node for node in c.members if node % 3 == zone))
    await asyncio.sleep(10)
    answers = await asyncio.gather(*(ask(c, 12, f"INSERT INTO {table} VALUES (1)", 10) for table in TABLES))
    problems = c.status(12)["problems"]
    hang.unlink(missing_ok=True)
    failed = [answer for answer in answers if answer != []]
    return verdict(
        "no insert fails", f"{len(failed)} of {len(TABLES)} fail {set(failed)}; status: {problems[:1]}", not failed
    )


with tempfile.TemporaryDirectory() as root:
    zoned = Zoned(root, PORT, [], 12)
    try:
        sys.exit(asyncio.run(main(zoned)))
    finally:
        zoned.stop()
