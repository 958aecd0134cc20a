"""Three lost disks take the catalog during the COMMIT of a change to a table, a view and a role. Nobody can tell whether it was
acknowledged, so `accept-loss` must say that it may be undone. With SPARED=1 it is the table's log that is lost, and not the catalog."""

import asyncio
import os
import shutil
import signal
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss, until_lost

TABLES = [f"t{n}" for n in range(24)]


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 12) as c:
        assert await ask(c, 1, "; ".join(f"CREATE TABLE {name} (k int PRIMARY KEY)" for name in TABLES)) == []
        rows = await ask(c, 1, "SELECT table_name, stores FROM leasegrid.tablets")
        # Each begins with its owner.
        groups = {name: list(map(int, stores.strip("{}").split(","))) for name, stores in rows}
        catalog = groups.pop("(catalog)")
        table = min(groups, key=lambda name: len(set(groups[name][:3]) & set(catalog)))
        owner, lost = groups[table][0], (groups[table] if os.environ.get("SPARED") else catalog)[:3]
        via = min(set(c.members) - {*lost, owner})
        conn = await connect(c, via)
        await conn.q(f"BEGIN; ALTER TABLE {table} ADD n int; CREATE VIEW v AS SELECT 1; CREATE ROLE bob")
        # The commit waits for the table's owner, once the catalog's has prepared it.
        c.signal(owner, signal.SIGSTOP)
        commit = asyncio.ensure_future(conn.q("COMMIT"))
        await asyncio.sleep(0.25)
        c.kill(*lost)
        c.signal(owner, signal.SIGCONT)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        await asyncio.sleep(5)
        print(said := await asyncio.to_thread(accept_loss, c, via))
        print("COMMIT:", outcome := await asyncio.gather(commit, return_exceptions=True))
        if not os.environ.get("SPARED") and "the catalog" not in said:
            # Spares had the other shards. Then the catalog must be whole, and agree with what COMMIT said.
            is_saved = outcome == [[]]
            assert is_saved or "40001" in str(outcome)
            for sql in [f"SELECT n FROM {table}", "SELECT FROM v", "DROP ROLE bob"]:
                assert isinstance(await ask(c, via, sql), list) == is_saved, sql
            tables = await ask(c, via, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
            assert {name for [name] in tables} == set(TABLES)
            assert await ask(c, via, "CREATE VIEW later AS SELECT 1") == []
            return None
        expected = ["the catalog: commits that" if os.environ.get("SPARED") else "any of its latest changes"]
        got = [name for name in expected if name in said]
        return verdict(expected, got, got == expected)


sys.exit(until_lost(main))
