"""Two transactions deadlock on rows whose owner is well. One of them also holds a row of a tablet that cannot open, as three
of its nodes are paused. The deadlock must be broken within seconds all the same, also if it leads through an advisory lock.
CONTROL=1 leaves that row alone."""

import asyncio
import itertools
import os
import re
import signal
import sys
import time

from lib import cluster, connect, verdict

TABLES = [f"t{n}" for n in range(30)]


def choose(tablets, voters):
    """A table, three nodes without which it cannot open, and a table that outlasts them, as the catalog must."""
    catalog = [stores for table, _, stores in tablets if table not in TABLES]
    tablets = [tablet for tablet in tablets if tablet[0] in TABLES]
    assert catalog
    for (closed, owner, stores), (well, other, others) in itertools.permutations(tablets, 2):
        for pair in itertools.combinations(stores - {owner}, 2):
            paused = {owner, *pair}
            outlast = all(len(group - paused) >= 6 for group in (others, *catalog))
            if outlast and len(paused & voters) <= 1 and other not in paused:
                return closed, paused, well
    raise AssertionError(f"no two tables have different stores: {tablets}")


async def main():
    with cluster("--memory-mib 256 --threads 1", 10) as c:
        admin = await connect(c, 1)
        await admin.q("; ".join(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in TABLES))
        assert not c.wait_healthy(60)
        voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
        rows = await admin.q("SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = [(table, int(owner), set(map(int, re.findall(r"\d+", stores)))) for table, owner, stores in rows]
        closed, paused, well = choose(tablets, voters)
        pairs = [[await connect(c, min(voters - paused)) for _ in range(2)] for _ in range(3)]
        for one, _ in [] if os.environ.get("CONTROL") else pairs:
            await one.q(f"BEGIN; SELECT FROM {closed} WHERE id = 1 FOR SHARE")
        for node in paused:
            c.signal(node, signal.SIGSTOP)
        ends = []
        for key, (one, other) in enumerate(pairs, 1):
            first = f"INSERT INTO {well} VALUES ({key})" if key < 3 else "SELECT pg_advisory_lock(1)"
            await one.q(f"BEGIN; {first}")
            await other.q(f"BEGIN; INSERT INTO {well} VALUES ({-key})")
            began = time.monotonic()
            waits = one.q(f"INSERT INTO {well} VALUES ({-key})"), other.q(first)
            answers = await asyncio.wait_for(asyncio.gather(*waits, return_exceptions=True), 90)
            ends.append(([answer.code for answer in answers if answer], round(time.monotonic() - began, 1)))
        return verdict(
            "one 40P01 within 8 s, thrice", ends, all(codes == ["40P01"] and took < 8 for codes, took in ends)
        )


sys.exit(asyncio.run(main()))
