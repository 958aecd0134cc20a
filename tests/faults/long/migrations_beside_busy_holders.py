"""Holders of 10,000 long leases write under them, in single statements and in blocks, beside other writers. Meanwhile columns and
indexes are added, tablets split, and nodes are killed. Every change must finish, no lease may be lost, every acknowledged write must
count once, and each index must equal its table. CONTROL=1 kills no node, and then no statement may fail at all."""

import asyncio
import os
import random
import sys
import time
from collections import Counter

from lib import ask, cluster, connect, verdict
from pg import PgError

KILLS = os.environ.get("CONTROL") != "1"
HOLDERS, EACH, ROWS, ROUNDS = 10, 1000, 20_000, 4
# Clients use the first five nodes, and the others are killed.
GATEWAYS, VICTIMS = 5, (6, 7, 8)


class Tally:
    def __init__(self):
        self.saved, self.unsure, self.errors, self.slowest, self.is_over = 0, 0, Counter(), 0.0, False

    async def write(self, conn, keys):
        """Adds one to each row: alone, or in a block with a pause."""
        column, began = random.choice("ab"), time.monotonic()
        updates = [f"UPDATE t SET n = n + 1, {column} = {random.randrange(10**9)} WHERE id = {key}" for key in keys]
        try:
            for statement in updates if len(keys) == 1 else ["BEGIN", *updates, "COMMIT"]:
                await conn.q(statement)
                await asyncio.sleep(0.002)
            self.saved += len(keys)
        except PgError as error:
            self.errors[error.code] += 1
            self.unsure += len(keys) * (error.code == "40003")
            await conn.q("ROLLBACK")
        self.slowest = max(self.slowest, time.monotonic() - began)

    async def keep_writing(self, conn, keys):
        while not self.is_over:
            await self.write(conn, sorted(random.sample(keys, random.choice((1, 1, 2)))))
            await asyncio.sleep(0.01)


async def change(c, sql):
    """Only a lost lease may fail it."""
    for _ in range(5):
        if "40001" not in (got := await ask(c, 1, sql, 120)):
            break
    assert got == [], (sql, got)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 128 --split-kib 32") as c:
        await change(c, "CREATE TABLE t (id int PRIMARY KEY, n int, a int, b int, note text)")
        await change(c, f"INSERT INTO t SELECT g, 0, g, g, repeat('x', 200) FROM generate_series(0, {ROWS - 1}) g")
        tally, holders, tasks = Tally(), [], []
        for n in range(HOLDERS):
            holders.append(conn := await connect(c, 1 + n % GATEWAYS))
            keys = range(2 * n, ROWS, 2 * HOLDERS)
            all_keys = f"generate_series({keys.start}, {ROWS - 1}, {keys.step}) g"
            assert len(await conn.q(f"SELECT lease_acquire('t', g, ttl => '20 min') FROM {all_keys}")) == EACH
            tasks.append(asyncio.create_task(tally.keep_writing(conn, keys)))
        for node in range(1, GATEWAYS + 1):
            tasks.append(asyncio.create_task(tally.keep_writing(await connect(c, node), range(1, ROWS, 2))))

        async def strike(victim):
            await asyncio.sleep(random.uniform(0, 1.5))
            c.kill(victim)
            await asyncio.sleep(2)
            c.start(victim)

        wrong = []
        for n in range(ROUNDS):
            striking = asyncio.create_task(strike(VICTIMS[n % 3]) if KILLS else asyncio.sleep(1))
            await change(c, f"ALTER TABLE t ADD c{n} int DEFAULT {n}")
            await change(c, f"ALTER TABLE t SET (keep_changes = '{n + 1} hours')")
            for column in "ab":
                await change(c, f"CREATE INDEX CONCURRENTLY by_{column} ON t ({column}) INCLUDE (n)")
            await striking
            if n == ROUNDS - 1:
                tally.is_over = True
                await asyncio.gather(*tasks)
            for column in "ab":
                by = f"(SELECT id, n FROM t WHERE {column} {{}} >= 0 ORDER BY {column} {{}} LIMIT {2 * ROWS})"
                both = f"SELECT count(*), count(DISTINCT (id, n)) FROM ({by.format('', '')} UNION ALL {by.format('+ 0', '+ 0')}) x"
                assert f"by_{column}" in str(await ask(c, 2, f"EXPLAIN {both}"))
                if (got := await ask(c, 2, both, 120)) != [[str(2 * ROWS), str(ROWS)]]:
                    wrong.append(got)
                await change(c, f"DROP INDEX CONCURRENTLY by_{column}")

        live = sum([int((await conn.q("SELECT lease_renew()"))[0][0]) for conn in holders])
        total = int((await ask(c, 2, "SELECT sum(n) FROM t"))[0][0])
        tablets = (await ask(c, 2, "SELECT count(*) FROM leasegrid.tablets WHERE table_name = 't'"))[0][0]
        print(
            f"{tablets} tablets; {tally.saved} writes; the slowest took {tally.slowest:.2f} s; errors {dict(tally.errors)}"
        )
        c.reap()
        counts = tally.saved <= total <= tally.saved + tally.unsure
        errors = set(tally.errors) - ({"40001", "40003"} if KILLS else set())
        got = (live, wrong, counts, errors, c.exits)
        return verdict(expected := (HOLDERS * EACH, [], True, set(), []), got, got == expected)


sys.exit(asyncio.run(main()))
