"""Scans of so many tablets that the map saves their ceiling, beside transfers between those. Nodes are killed and paused, the leader
too, and come back with wrong dates and old disks. Each sum must be right, a snapshot must give the same rows twice and have every
transfer that was confirmed before it, and a key's tokens must rise. SEED chooses the steps, and ROUNDS says how many faults there are."""

import asyncio
import os
import random
import shutil
import signal
import sys
from collections import Counter

from lib import ask, cluster, connect, verdict
from pg import PgError

ROWS, WRITERS, ROUNDS = 20_000, 4, int(os.environ.get("ROUNDS", 12))
SUMMARY = "SELECT sum(n), sum(moves), sum(n::int8 * id) FROM t"
random.seed(os.environ.get("SEED", "1"))
outcomes, faults, tokens = Counter(), [], {}


async def transfer(conn):
    """They are few, so that most tablets stay cold."""
    low, high = sorted(random.sample(range(ROWS), 2))
    move = "UPDATE t SET n = n + {}, moves = moves + 1 WHERE id = {}"
    await conn.q(f"BEGIN; {move.format(5, low)}; {move.format(-5, high)}; COMMIT")
    await asyncio.sleep(0.1)


async def scan(conn):
    confirmed = outcomes["transfer"]
    await conn.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
    [first] = await conn.q(SUMMARY)
    if first[0] != "0" or int(first[1]) < 2 * confirmed:
        faults.append(f"{first} after {confirmed} transfers")
    await asyncio.sleep(random.choice([0, 0.5, 3, 6]))
    if (second := (await conn.q(SUMMARY))[0]) != first:
        faults.append(f"{first} became {second}")
    await conn.q("COMMIT")


async def lease(conn):
    key = random.randrange(0, ROWS, 500)
    token = int(await conn.one(f"SELECT lease_acquire('t', {key}, ttl => '10 ms', attach => false)"))
    if token <= tokens.get(key, 0):
        faults.append(f"token {token} followed {tokens[key]}")
    tokens[key] = token
    await asyncio.sleep(0.2)


async def repeat(c, work):
    while True:
        conn = None
        try:
            async with asyncio.timeout(40):
                conn = await connect(c, random.choice(c.running()))
                for _ in range(3):
                    await work(conn)
                    outcomes[work.__name__] += 1
        except (PgError, TimeoutError) as error:
            outcomes[f"{work.__name__}: {str(error)[:5]}"] += 1
            faults.extend([str(error)] * str(error).startswith("XX"))
        if conn:
            conn.close()


async def strike(c, n):
    leader = (await asyncio.to_thread(c.status, 1))["leader"]
    victim, old = leader if n % 3 == 0 else random.choice(c.members), f"{c.root}/old"
    if n % 4 == 1:
        c.freeze(victim)
        await asyncio.sleep(5)
        return c.signal(victim, signal.SIGCONT)
    if n % 4 == 3:
        c.freeze(victim)
        shutil.copytree(c.dir(victim), old, ignore=shutil.ignore_patterns("*.sock"))
        c.signal(victim, signal.SIGCONT)
        await asyncio.sleep(3)
    c.kill(victim)
    if n % 4 == 3:
        shutil.rmtree(c.dir(victim))
        os.rename(old, c.dir(victim))
    await asyncio.sleep(random.choice([0, 4]))
    c.skew[victim] = random.choice([0, -86400, 86400])
    c.start(victim)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 128 --split-kib 32") as c:
        assert await ask(c, 1, "CREATE TABLE t (id int PRIMARY KEY, n int, moves int, note text)") == []
        rows = f"SELECT g, 0, 0, repeat('x', 200) FROM generate_series(0, {ROWS - 1}) g"
        assert await ask(c, 1, f"INSERT INTO t {rows}", 120) == []
        async with asyncio.timeout(300):
            while await ask(c, 1, "SELECT count(*) > 40 FROM leasegrid.tablets WHERE table_name = 't'") != [["t"]]:
                await asyncio.sleep(1)
        tasks = [asyncio.create_task(repeat(c, work)) for work in [transfer] * WRITERS + [scan] * 5 + [lease]]
        for n in range(ROUNDS):
            await asyncio.sleep(2)
            await strike(c, n)
            assert not (problems := await asyncio.to_thread(c.wait_healthy, 120)), problems
        faults.extend(repr(task.exception()) for task in tasks if task.done())
        for task in tasks:
            task.cancel()
        print(dict(outcomes))
        c.reap()
        has_worked = all(outcomes[work] > ROUNDS for work in ("transfer", "scan", "lease"))
        return verdict("no fault", (faults[:10], c.exits), has_worked and not faults and not c.exits)


sys.exit(asyncio.run(main()))
