"""A transaction's write releases a lease in another table, which takes effect at COMMIT. By then three stores of the
lease's tablet are paused, for 50 s. The key must be free once they are back. The control pauses them for 5 s."""

import asyncio
import itertools
import os
import signal
import sys

from lib import ask, cluster, connect, verdict

PAUSE = 5 if os.environ.get("CONTROL") == "1" else 50


async def placed(c, table):
    """The table's owner and stores."""
    [[owner, stores]] = await ask(c, 1, f"SELECT owner, stores FROM leasegrid.tablets WHERE table_name = '{table}'")
    return int(owner), {int(store) for store in stores.strip("{}").split(",")}


async def choose(c):
    """Two tables, and three nodes whose pause stops only the first. Its owner is one, so no release waits there."""
    catalog_owner, catalog = await placed(c, "(catalog)")
    voters = {node["id"] for node in c.status(1)["nodes"] if node["voter"]}
    tables = {}
    for n in range(12):
        await ask(c, 1, f"CREATE TABLE t{n} (id int PRIMARY KEY)")
        tables[f"t{n}"] = await placed(c, f"t{n}")
    for leased, written in itertools.permutations(tables, 2):
        (owner, stores), (other_owner, other_stores) = tables[leased], tables[written]
        for paused in map(set, itertools.combinations(stores - {catalog_owner, other_owner}, 3)):
            if owner in paused and all(len(paused & needed) < 3 for needed in (other_stores, catalog, voters)):
                return leased, written, paused
    raise AssertionError(f"no such nodes: {tables}")


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8", 12) as c:
        leased, written, paused = await choose(c)
        via = min(set(c.members) - paused)
        db = await connect(c, via)
        await db.q(f"SELECT lease_acquire('{leased}', 1, ttl => '1 hour')")
        assert await db.one(f"BEGIN; INSERT INTO {written} VALUES (1) RETURNING lease_release()") == "1"
        for i in paused:
            c.signal(i, signal.SIGSTOP)
        commit = asyncio.create_task(db.q("COMMIT"))
        await asyncio.sleep(PAUSE)
        for i in paused:
            c.signal(i, signal.SIGCONT)
        await commit
        assert not (problems := c.wait_healthy(60)), problems
        later = await ask(c, via, f"SELECT lease_acquire('{leased}', 1, wait => '10 s')")
        return verdict("the key is free after COMMIT", later, not isinstance(later, str))


sys.exit(asyncio.run(main()))
