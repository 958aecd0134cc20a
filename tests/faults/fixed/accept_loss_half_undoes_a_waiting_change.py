"""The catalog has split, and three lost disks take its last tablet. A client then renames a table and drops a role, and waits. Its
commit goes through when `accept-loss` reopens that tablet, and must stand whole or fail. In the control it is sent afterwards."""

import asyncio
import os
import shutil
import sys

from lib import ask, cluster, connect, verdict
from loss import accept_loss
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"


async def owners(c, table):
    return [int(n) for (n,) in await ask(c, 1, f"SELECT owner FROM leasegrid.tablets WHERE table_name = '{table}'")]


async def change(conn):
    try:
        return await conn.q("ALTER TABLE z RENAME TO b; DROP ROLE bob") == []
    except PgError as error:
        print(error)
        return False


async def attempt():
    with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1 --split-kib 64", 6) as c:
        setup = "CREATE TABLE z (k int PRIMARY KEY); INSERT INTO z VALUES (1); CREATE ROLE bob LOGIN PASSWORD 'x'"
        assert await ask(c, 1, setup) == []
        for n in range(60):
            wide = f"CREATE TABLE c{n:02} (k int PRIMARY KEY, v text DEFAULT '{os.urandom(10000).hex()}')"
            assert await ask(c, 1, wide) == []
            if n >= 2:
                await asyncio.sleep(3)
                if len(await owners(c, "(catalog)")) > 1:
                    break
        await asyncio.sleep(3)
        catalog, table = await owners(c, "(catalog)"), await owners(c, "z")
        via, doomed = catalog[0], catalog[-1]
        if via == doomed:
            return None
        lost = [doomed, *sorted(set(c.members) - {via, doomed}, key=lambda n: n in catalog + table)[:2]]
        conn = await connect(c, via)
        await conn.q("TABLE z")
        c.kill(*lost)
        for i in lost:
            shutil.rmtree(c.dir(i))
            c.start(i)
        c.wait_healthy(5)
        waiting = None if CONTROL else asyncio.ensure_future(change(conn))
        await asyncio.sleep(2)
        print(await asyncio.to_thread(accept_loss, c, via))
        done = await asyncio.wait_for(waiting or change(conn), 30)
        names = """SELECT tablename FROM pg_tables WHERE tablename IN ('b', 'z')
            UNION ALL SELECT rolname FROM pg_roles WHERE rolname = 'bob' ORDER BY 1"""
        expected, got = [["b"]] if done else [["bob"], ["z"]], await ask(c, via, names)
        return verdict(f"{expected}, as the change {'was acknowledged' if done else 'failed'}", got, got == expected)


async def main():
    # By chance the first and last tablets may share an owner, and no later split parts them.
    for _ in range(10):
        if (status := await attempt()) is not None:
            return status
    return verdict("a catalog whose ends have two owners", "none in ten clusters", False)


sys.exit(asyncio.run(main()))
