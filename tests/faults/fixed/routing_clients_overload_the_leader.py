"""Clients that route read `leasegrid.tablets` again and again. Each read must not make the leader ask every node for
every tablet's report, and pass all those on. Reads that do want the reports must share the leader's questions."""

import asyncio
import sys

from lib import ask, cluster, connect, verdict

TABLES, READERS, ROUNDS = 40, 64, 5


async def main(c):
    assert await ask(c, 1, "".join(f"CREATE TABLE t{n} (k int PRIMARY KEY);" for n in range(TABLES)), 60) == []
    assert not (problems := c.wait_healthy(30)), problems
    leader = c.status(1)["leader"]
    others = [node for node in c.members if node != leader]
    readers = [await connect(c, others[n % len(others)]) for n in range(READERS)]

    async def received():
        return int(
            await readers[0].one(f"SELECT sum(commit_bytes_received) FROM leasegrid.links WHERE node = {leader}")
        )

    async def bytes_a_read(column):
        before = await received()
        for _ in range(ROUNDS):
            query = f"SELECT {column} FROM leasegrid.tablets WHERE table_name = 't0'"
            assert None not in await asyncio.gather(*(reader.one(query) for reader in readers))
        return (await received() - before) // (READERS * ROUNDS)

    routes, sizes = await bytes_a_read("sql_addr"), await bytes_a_read("bytes")
    return verdict(
        "the leader takes in under 100 bytes for a read of routes, and under 1,000 for one of sizes",
        f"{routes} and {sizes}",
        routes < 100 and sizes < 1000,
    )


with cluster("--memory-mib 512 --row-cache-mib 16 --threads 1") as c:
    sys.exit(asyncio.run(main(c)))
