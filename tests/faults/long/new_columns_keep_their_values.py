"""Columns are added to a table of many tablets, while writers of many kinds count in its oldest and newest columns. Some
changes are cancelled, and nodes are killed, the change's own too. Every acknowledged increment must count once.
CONTROL=1 kills no node, and writes a column only once its change has returned. Then no statement may fail at all."""

import asyncio
import os
import random
import sys
import time
from collections import Counter

from lib import ask, cluster, connect, verdict
from pg import PgError

IS_CALM = os.environ.get("CONTROL") == "1"
ROWS, ROUNDS, GATEWAYS = int(os.environ.get("ROWS", 60_000)), int(os.environ.get("ROUNDS", 10)), 5
KEYS = range(1, ROWS, ROWS // 300)
SCHEMA = """
    CREATE TABLE t (id int PRIMARY KEY, n int, tag int, pad text);
    CREATE INDEX ON t (tag);
    CREATE TABLE child (id serial PRIMARY KEY, parent int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
    CREATE FUNCTION retag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tag := NEW.id; RETURN NEW; END $$;
    CREATE TRIGGER retag BEFORE UPDATE OF pad ON t FOR EACH ROW EXECUTE FUNCTION retag()"""


def ways(column, a, b):
    """Statements, and how much they add to the column."""
    add = f"UPDATE t SET {column} = {column} + 1"
    upsert = f"INSERT INTO t (id, n) VALUES ({a}, 1) ON CONFLICT (id) DO UPDATE SET {column} = t.{column} + excluded.n"
    child = f"INSERT INTO child (parent) VALUES ({b})"
    return [
        ([f"{add} WHERE id = {a}"], 1),
        ([f"{add}, pad = md5(pad) WHERE id IN ({a}, {b})"], 2),
        ([f"{add} WHERE tag = {a}"], 1),
        ([f"{add} FROM (VALUES ({a}), ({b})) v (k) WHERE id = k"], 2),
        ([upsert], 1),
        (["BEGIN", f"SELECT * FROM t WHERE id = {a} FOR UPDATE", f"{add} WHERE id = {a}", "COMMIT"], 1),
        (["BEGIN", upsert, f"{add}, pad = md5(pad) WHERE tag = {b}", child, "COMMIT"], 2),
        (["BEGIN", f"{add} WHERE id = {a}", f"SELECT count(*) FROM t WHERE id BETWEEN {a} AND {a + 900}", "COMMIT"], 1),
        ([f"SELECT lease_acquire('t', {a})", "BEGIN", f"{add} WHERE id = {a}", "COMMIT", "SELECT lease_release()"], 1),
    ]


class Tally:
    def __init__(self):
        self.saved, self.unsure, self.errors = Counter(), Counter(), Counter()
        self.defaults, self.slowest, self.is_over = {"n": 0}, 0.0, False

    async def write(self, conn):
        column = random.choice(["n", "n", *list(self.defaults)[-1:]])
        statements, count = random.choice(ways(column, *sorted(random.sample(KEYS, 2))))
        try:
            for statement in statements:
                began = time.monotonic()
                await conn.q(statement)
                self.slowest = max(self.slowest, time.monotonic() - began)
                self.saved[column] += count * (statement == "COMMIT" or len(statements) == 1)
                await asyncio.sleep(0.01)
        except PgError as error:
            self.errors[error.code] += 1
            self.unsure[column] += count * (error.code == "40003")
            await conn.q("ROLLBACK")
            await conn.q("SELECT lease_release()")

    async def keep_writing(self, conn):
        while not self.is_over:
            await self.write(conn)

    async def learn(self, c, column, default):
        while await ask(c, 1, f"SELECT {column} FROM t WHERE id = 2") != [[str(default)]]:
            await asyncio.sleep(0.02)
        self.defaults[column] = default


async def change(c, node, sql, limit="0"):
    conn = await connect(c, node)
    try:
        await conn.q(f"SET statement_timeout = '{limit}'")
        return await conn.q(sql)
    except PgError as error:
        return error.code
    finally:
        conn.close()


async def strike(c, victim):
    await asyncio.sleep(random.uniform(0, 0.7))
    c.kill(victim)
    await asyncio.sleep(1)
    c.start(victim)


async def main():
    with cluster("--memory-mib 512 --row-cache-mib 16 --split-kib 1 --segment-kib 16 --load-tasks 8") as c:
        assert (got := await ask(c, 1, SCHEMA)) == [], got
        fill = f"INSERT INTO t SELECT g, 0, g, md5(g::text) || md5((-g)::text) FROM generate_series(1, {ROWS}) g"
        assert (got := await ask(c, 1, fill, 120)) == [], got
        count = "SELECT count(*) FROM leasegrid.tablets WHERE table_name = 't'"
        await asyncio.sleep(10)
        tally, waits = Tally(), []
        tasks = [asyncio.create_task(tally.keep_writing(await connect(c, 1 + n % GATEWAYS))) for n in range(20)]
        for n in range(ROUNDS):
            await asyncio.sleep(1)
            add = f"ALTER TABLE t ADD IF NOT EXISTS c{n} int DEFAULT {n * 1000}"
            tally.slowest, began = 0, time.monotonic()
            if not IS_CALM:
                # Its tablets may be left with an offer of another type.
                doomed = f"ALTER TABLE t ADD lost{n} text DEFAULT 'lost'"
                await change(c, 7, doomed, f"{random.randrange(50, 200)} ms")
                beside = asyncio.gather(strike(c, random.choice((6, 7, 8))), tally.learn(c, f"c{n}", n * 1000))
                await change(c, 6, add)
            while (got := await change(c, 2, add)) != []:
                assert got in ("40001", "40003") and not IS_CALM, got
            took = time.monotonic() - began
            await (asyncio.sleep(0.2) if IS_CALM else beside)
            tally.defaults[f"c{n}"] = n * 1000
            waits.append(f"{tally.slowest:.2f} in {took:.1f}")
            if n == 3:
                for step in (f"CREATE INDEX by_new ON t (c{n})", "DROP INDEX by_new"):
                    while (got := await change(c, 2, step)) != []:
                        assert got == "40001", got
        tally.is_over = True
        await asyncio.gather(*tasks)
        # Tablets flush when they are quiet.
        await asyncio.sleep(12)
        wrong = {}
        for column, default in tally.defaults.items():
            total = int((await ask(c, 3, f"SELECT sum({column} - {default}) FROM t"))[0][0])
            if not 0 <= total - tally.saved[column] <= tally.unsure[column]:
                wrong[column] = (total, tally.saved[column], tally.unsure[column])
        print(f"{await ask(c, 1, count)} tablets; saved {dict(tally.saved)}; errors {dict(tally.errors)}")
        print(f"the slowest write, and the change, in seconds: {waits}")
        c.reap()
        errors = set(tally.errors) - (set() if IS_CALM else {"40001", "40003", "40P01", "55P03", "55L01"})
        return verdict(expected := ({}, set(), []), got := (wrong, errors, c.exits), got == expected)


sys.exit(asyncio.run(main()))
