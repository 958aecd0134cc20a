"""Holders of range leases write by every path, while indexes, columns and feeds come and go, and nodes are killed and paused,
the migration's own too. Each holder knows its rows. The table and each index must have just those, nobody else may write them,
and no lease may be lost. SEED chooses the steps, and ROUNDS says how many indexes are built."""

import asyncio
import os
import random
import signal
import sys
from collections import Counter

from lib import ask, cluster, connect, verdict
from pg import PgError

HOLDERS, EACH, ROUNDS = 8, 1500, int(os.environ.get("ROUNDS", 12))
# Holders use the first four nodes, and the others are struck.
GATEWAYS, VICTIMS = 4, (5, 6, 7, 8)
NOTE = "repeat('x', 200)"
random.seed(os.environ.get("SEED", "1"))
outcomes, faults, gate = Counter(), [], asyncio.Event()


class Holder:
    def __init__(self, conn, number, token):
        self.conn, self.keys, self.token = conn, range(number * EACH, (number + 1) * EACH), token
        self.rows, self.busy = {key: key for key in self.keys}, asyncio.Lock()

    def step(self, rows):
        """A statement and its COPY data. `rows` become what it leaves."""
        key, other = random.sample(self.keys, 2)
        a, path = random.randrange(10**9), random.randrange(8)
        if path == 0:
            rows.pop(key, None)
            return f"DELETE FROM t WHERE id = {key}", b""
        if path == 1:
            rows.update({own: a for own in range(key, min(key + 300, self.keys.stop)) if own in rows})
            return f"UPDATE t SET a = {a} WHERE id >= {key} AND id < {min(key + 300, self.keys.stop)}", b""
        if path == 2 and key in rows and other not in rows:
            rows[other] = rows.pop(key)
            return f"UPDATE t SET id = {other} WHERE id = {key}", b""
        is_new, rows[key] = key not in rows, a
        insert = f"INSERT INTO t (id, a, note) VALUES ({key}, {a}, {NOTE})"
        if path == 3:
            return f"{insert} ON CONFLICT (id) DO UPDATE SET a = excluded.a", b""
        if path == 4:
            source = f"MERGE INTO t USING (VALUES ({key})) s(k) ON id = k AND id = {key}"
            return (
                f"{source} WHEN MATCHED THEN UPDATE SET a = {a} WHEN NOT MATCHED THEN INSERT (id, a) VALUES (k, {a})",
                b"",
            )
        if is_new:
            return (insert, b"") if path == 5 else ("COPY t (id, a) FROM STDIN", f"{key}\t{a}\n".encode())
        return f"UPDATE t SET a = {a} WHERE id = {key}", b""

    def script(self, rows):
        if self.token is None and random.random() < 0.5:
            return [self.step(rows)]
        level = random.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
        steps = [f"BEGIN ISOLATION LEVEL {level}"]
        steps += [f"SELECT lease_use('t', {self.keys.start}, {self.token})"] * (self.token is not None)
        for _ in range(random.randint(1, 3)):
            steps += random.choice([[], [], [f"SELECT a FROM t WHERE id = {random.choice(self.keys)}"]])
            steps += ["SAVEPOINT s", self.step(dict(rows)), "ROLLBACK TO s"] * (random.random() < 0.2)
            steps.append(self.step(rows))
        return [step if isinstance(step, tuple) else (step, b"") for step in [*steps, "COMMIT"]]

    async def write(self):
        rows = dict(self.rows)
        try:
            for sql, data in self.script(rows):
                await self.conn.q(sql, data)
                await asyncio.sleep(random.choice([0, 0, 0.01, 0.2]))
            self.rows = rows
            outcomes["saved"] += 1
        except PgError as error:
            outcomes[error.code] += 1
            faults.extend([str(error)] * (error.code not in ("40001", "40P01")))
            await self.conn.q("ROLLBACK")

    async def keep_writing(self):
        while await gate.wait():
            async with self.busy:
                await self.write()


async def intrude(c):
    while True:
        key = random.randrange(HOLDERS * EACH)
        write = f"INSERT INTO t (id, a) VALUES ({key}, -1) ON CONFLICT (id) DO UPDATE SET a = -1"
        sql = random.choice(
            [f"SET lock_timeout = '200 ms'; {write}", f"SELECT lease_acquire('t', {key}, wait => '200 ms')"]
        )
        if isinstance(await ask(c, random.randint(1, GATEWAYS), sql), list):
            faults.append(f"passed a lease: {sql}")
        await asyncio.sleep(0.2)


async def strike(c, victim):
    await asyncio.sleep(random.uniform(0, 1.5))
    if random.random() < 0.5:
        c.kill(victim)
        await asyncio.sleep(2)
        c.start(victim)
    else:
        c.freeze(victim)
        await asyncio.sleep(random.choice([1, 5]))
        c.signal(victim, signal.SIGCONT)


async def change(c, node, sql):
    """A second try goes to a node that is never struck."""
    for _ in range(10):
        if (got := await ask(c, node, sql, 120)) == []:
            return
        outcomes[f"change: {got[:11]}"] += 1
        node = 1
    raise AssertionError((sql, got))


async def compare(c, holders):
    """It first has a transaction of each holder end, and lets none begin."""
    gate.clear()
    for holder in holders:
        async with holder.busy:
            pass
    expected = Counter((str(key), str(a)) for holder in holders for key, a in holder.rows.items())
    by_index = f"SELECT id, a FROM t WHERE a >= -1 ORDER BY a LIMIT {2 * HOLDERS * EACH}"
    assert "by_a" in str(await ask(c, 2, f"EXPLAIN {by_index}"))
    for sql in "SELECT id, a FROM t", by_index:
        assert isinstance(rows := await ask(c, 2, sql, 120), list), rows
        if (got := Counter(map(tuple, rows))) != expected:
            faults.append(f"{sql} lacks {list(expected - got)[:3]}, and has {list(got - expected)[:3]}")
    gate.set()


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --segment-kib 128 --split-kib 32") as c:
        await change(c, 1, "CREATE TABLE t (id int PRIMARY KEY, a int, note text)")
        await change(c, 1, f"INSERT INTO t SELECT g, g, {NOTE} FROM generate_series(0, {HOLDERS * EACH - 1}) g")
        holders = []
        for n in range(HOLDERS):
            conn, is_attached = await connect(c, 1 + n % GATEWAYS), n % 3 > 0
            terms = f"ttl => '1 hour', attach => {is_attached}"
            token = await conn.one(f"SELECT lease_acquire_range('t', {n * EACH}, {(n + 1) * EACH}, {terms})")
            holders.append(Holder(conn, n, None if is_attached else token))
        gate.set()
        tasks = [asyncio.create_task(own) for own in [intrude(c), *(own.keep_writing() for own in holders)]]
        for n in range(ROUNDS):
            victim = random.choice(VICTIMS)
            node, striking = random.choice([victim, 1]), asyncio.create_task(strike(c, victim))
            feed = "RESET (keep_changes)" if n % 2 else "SET (keep_changes = '1 hour')"
            index = f"CREATE INDEX {random.choice(['', 'CONCURRENTLY'])} IF NOT EXISTS by_a ON t (a)"
            for sql in random.sample(
                [f"ALTER TABLE t ADD IF NOT EXISTS c{n} int DEFAULT {n}", f"ALTER TABLE t {feed}", index], 3
            ):
                await change(c, node, sql)
            await striking
            await compare(c, holders)
            await change(c, 1, "DROP INDEX IF EXISTS by_a")
            assert not (problems := await asyncio.to_thread(c.wait_healthy, 120)), problems
        faults.extend(repr(task.exception()) for task in tasks if task.done())
        for task in tasks:
            task.cancel()
        print(dict(outcomes))
        c.reap()
        return verdict("no fault", (faults[:10], c.exits), not faults and not c.exits and outcomes["saved"] > ROUNDS)


sys.exit(asyncio.run(main()))
