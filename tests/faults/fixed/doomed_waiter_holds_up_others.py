"""A transaction has locked rows in two tables, and waits for a third row. The owner of one of its rows is killed, so it
has lost that lease and can only fail. But it goes on waiting, and renewing its other lease, so a writer of that row
waits too, for as long as the third row stays taken. The control waits for nothing, and so learns of the loss."""

import asyncio
import os
import sys

from lib import ask, cluster, connect, verdict
from pg import PgError

CONTROL = os.environ.get("CONTROL")
PATIENCE = 25


async def outcome(conn, sql):
    try:
        await conn.q(sql)
        return conn.tag
    except PgError as e:
        return e.code


async def main():
    with cluster("--memory-mib 256 --row-cache-mib 16") as c:
        for table in "abcd":
            await ask(
                c,
                1,
                f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0), (2, 0), (3, 0)",
            )
        await asyncio.sleep(2)
        owners = {row[0]: int(row[1]) for row in await ask(c, 1, "SELECT table_name, owner FROM leasegrid.tablets")}
        lost, kept = next((x, y) for x in "abcd" for y in "abcd" if owners[x] != owners[y])
        holder, doomed, other = [await connect(c, node) for node in c.members if node != owners[lost]][:3]
        await holder.q(f"SELECT lease_acquire('{kept}', 2, ttl => '5 min')")
        await doomed.q(f"BEGIN; UPDATE {lost} SET n = 1 WHERE id = 1; UPDATE {kept} SET n = 1 WHERE id = 1")
        if not CONTROL:
            waiting = asyncio.create_task(outcome(doomed, f"UPDATE {kept} SET n = 1 WHERE id = 2"))
        await asyncio.sleep(0.5)
        c.kill(owners[lost])
        assert await outcome(other, f"UPDATE {lost} SET n = 2 WHERE id = 1") == "UPDATE 1", "the lease was not lost"
        if CONTROL:
            waiting = asyncio.create_task(outcome(doomed, "COMMIT"))
        writing = asyncio.create_task(outcome(other, f"UPDATE {kept} SET n = 2 WHERE id = 1"))
        await asyncio.wait([waiting, writing], timeout=PATIENCE)
        got = [task.result() if task.done() else f"still waits after {PATIENCE} s" for task in (waiting, writing)]
        await holder.q("SELECT lease_release()")
        print(
            "once the third row is free:", await waiting, "and", await outcome(doomed, "COMMIT"), "and", await writing
        )
        return verdict(["40001", "UPDATE 1"], got, got == ["40001", "UPDATE 1"])


sys.exit(asyncio.run(main()))
