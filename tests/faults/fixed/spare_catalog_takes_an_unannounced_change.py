"""A node dies during the COMMIT of a change to a table, so it announces nothing. If the owners finish that commit, every spare
copy of the catalog must come to have it all the same."""

import asyncio
import signal
import sys
import time
from pathlib import Path

from lib import ask, cluster, connect, verdict

TABLES = [f"t{n}" for n in range(12)]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 10) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE {name} (k int PRIMARY KEY)" for name in TABLES)) == []
        rows = await ask(c, 1, "SELECT table_name, owner, stores FROM leasegrid.tablets")
        tablets = {name: (int(owner), set(map(int, stores.strip("{}").split(",")))) for name, owner, stores in rows}
        via, keepers = tablets.pop("(catalog)")
        gateway = max(set(c.members) - keepers - {via})
        table, owner = next((name, owner) for name, (owner, _) in tablets.items() if owner not in (via, gateway))
        conn = await connect(c, gateway)
        await conn.q(f"BEGIN; ALTER TABLE {table} ADD unannounced int")
        # A short pause, so that the kill falls inside the commit.
        c.signal(owner, signal.SIGSTOP)
        commit = asyncio.ensure_future(conn.q("COMMIT"))
        await asyncio.sleep(0.15)
        c.kill(gateway)
        c.signal(owner, signal.SIGCONT)
        await asyncio.gather(commit, return_exceptions=True)

        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            read = await ask(c, via, f"SELECT unannounced FROM {table}", 20)
            copies = [b"unannounced" in Path(c.dir(node), "copies/catalog").read_bytes() for node in keepers]
            if agree := all(copies) if read == [] else "42703" in read and not any(copies):
                break
            await asyncio.sleep(0.5)
        return verdict("the column in the table and in all copies, or in none", (read, copies), agree)


sys.exit(asyncio.run(main()))
