"""One transaction deletes a parent, and an INSERT of two children waits for it. The parent's owner dies when the delete is
prepared and not yet decided. The delete commits, so the INSERT must fail with 23503. Instead both are acknowledged, and a
child has no parent.

A pause of 0.3 s at the transaction's other tablet, which is too short for a takeover, holds that moment open.
With CONTROL=1 the owner does not die."""

import asyncio
import os
import signal
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 4000
ORPHANS = "SELECT id, parent FROM child WHERE NOT EXISTS (SELECT FROM parent WHERE parent.id = child.parent)"


async def outcome(conn, sql):
    try:
        await asyncio.wait_for(conn.q(sql), 30)
        return conn.tag
    except PgError as e:
        return e.code


async def owners(c, table):
    """In key order."""
    rows = await ask(c, c.running()[0], f"SELECT start_key, owner FROM leasegrid.tablets WHERE table_name = '{table}'")

    def number(key):
        return int("".join(filter(str.isdigit, key or "")) or -1)

    return [int(owner) for _, owner in sorted(rows, key=lambda row: number(row[0]))]


async def attempt(c, n):
    doomed = ROWS - n
    owner, leader = (await owners(c, "parent"))[-1], c.status(1).get("leader")
    notes = {f"note{i}": (await owners(c, f"note{i}"))[0] for i in range(4)}
    note, slow = next((table, node) for table, node in notes.items() if node not in (owner, leader))
    gateway = min(set(c.members) - {owner, slow})
    deleter, inserter = await connect(c, gateway), await connect(c, gateway)
    await deleter.q(f"BEGIN; UPDATE {note} SET v = v + 1 WHERE id = 1; DELETE FROM parent WHERE id = {doomed}")
    insert = asyncio.create_task(outcome(inserter, f"INSERT INTO child VALUES ({2 * n}, 1), ({2 * n + 1}, {doomed})"))
    await asyncio.sleep(0.3)
    assert not insert.done(), insert.result()
    c.signal(slow, signal.SIGSTOP)
    commit = asyncio.create_task(outcome(deleter, "COMMIT"))
    await asyncio.sleep(0.08)
    if not CONTROL:
        c.kill(owner)
    await asyncio.sleep(0.22)
    c.signal(slow, signal.SIGCONT)
    print(f"parent {doomed}: the delete got {await commit}, and the children's insert {await insert}")
    orphans = await ask(c, gateway, ORPHANS)
    assert isinstance(orphans, list), orphans
    if not orphans:
        c.start(owner)
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 60)), problems
    return orphans


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16 --split-kib 1024") as c:
        conn = await connect(c, 1)
        await conn.q("CREATE TABLE parent (id int PRIMARY KEY, pad text)")
        await conn.q("CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent)")
        for i in range(4):
            await conn.q(f"CREATE TABLE note{i} (id int PRIMARY KEY, v int); INSERT INTO note{i} VALUES (1, 0)")
        pad = " || ".join(f"md5((g + {i}000000)::text)" for i in range(1, 5))
        await conn.q(f"INSERT INTO parent SELECT g, {pad} FROM generate_series(1, {ROWS}) g")
        async with asyncio.timeout(40):
            while len(await owners(c, "parent")) < 2:
                await asyncio.sleep(0.5)
        await asyncio.sleep(2)
        for n in range(5):
            if orphans := await attempt(c, n):
                break
        return verdict("no child without its parent", f"orphans (id, parent): {orphans}", not orphans)


sys.exit(asyncio.run(main()))
