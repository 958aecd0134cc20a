"""A node dies during the COMMIT of a change to a table, so it announces nothing. If the owners finish that commit, every spare
copy of the catalog must come to have it all the same. If they roll it back, no copy may have it, and another table is tried."""

import asyncio
import sys
import time
from pathlib import Path

from lib import ask, cluster, verdict
from unanswered import die_in_commit, tablets

TABLES = [f"t{n}" for n in range(12)]
AGREE = "the column in the table and in all copies, or in none"


async def keepers_with(c, via, column):
    """Whether each live node of the catalog's group has the column. A pause may have changed that group."""
    _, keepers = (await tablets(c, via))["(catalog)"]
    paths = [Path(c.dir(node), "copies/catalog") for node in keepers & set(c.running())]
    return [path.exists() and column.encode() in path.read_bytes() for path in paths]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 10) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE {name} (k int PRIMARY KEY)" for name in TABLES)) == []
        for table in TABLES:
            placed = await tablets(c)
            (via, keepers), (owner, _) = placed["(catalog)"], placed[table]
            if owner == via:
                continue
            gateway, column = max(set(c.members) - keepers - {owner}), f"unannounced_{table}_"
            is_unanswered = await die_in_commit(c, gateway, owner, f"ALTER TABLE {table} ADD {column} int")

            deadline = time.monotonic() + 60
            while True:
                read = await ask(c, via, f"SELECT {column} FROM {table}", 20)
                copies = await keepers_with(c, via, column)
                agree = all(copies) if read == [] else "42703" in read and not any(copies)
                if agree or time.monotonic() > deadline:
                    break
                await asyncio.sleep(0.5)
            if not agree or is_unanswered and read == []:
                return verdict(AGREE, (read, copies), agree)
            print(f"{table} missed the case: {is_unanswered=}, {read=}")
            c.start(gateway)
            assert not (problems := c.wait_healthy(60)), problems
        return verdict("an unanswered COMMIT that takes effect", "none", False)


sys.exit(asyncio.run(main()))
