"""Under the main job, with kills, pauses, splits, loads and changes of definition, a restore to a moment equals a
snapshot that was read then. Backups and prunes run meanwhile, and the smaller cluster that restores loses a node too."""

import asyncio
import os
import random
import signal
import subprocess
import sys
import time

from cluster import BIN, cli
from lib import PORT, ask, cluster, connect, verdict
from pg import PgError

SECONDS = int(os.environ.get("SECONDS_OF_FAULTS", 60))
FLAGS = "--row-cache-mib 32 --split-kib 8192 --segment-kib 1024"
# The one whose definition changes is read first, since a change fails a snapshot that has yet to read it.
TABLES = ["side", "(SELECT * FROM side WHERE n = 7)", "bench_events", "bench_hubs", "bench_shipments"]
STEPS = [
    "INSERT INTO side (n, note) SELECT g % 1000, md5(g::text) FROM generate_series(1, 60000) g",
    "ALTER TABLE side ADD more{0} int DEFAULT {0}",
    "UPDATE side SET n = 7, note = 'step {0}' WHERE n = {0} + 100",
    "DELETE FROM side WHERE id % 97 = {0}",
    "DROP INDEX IF EXISTS by_n; CREATE INDEX by_n ON side (n)",
    "ALTER TABLE side ALTER note TYPE text USING note || '.'",
    "INSERT INTO side (n) VALUES (7); TRUNCATE side; INSERT INTO side (n) VALUES (7)",
]


async def snapshot(c, node):
    """Its time, and a digest of each table."""
    conn = await connect(c, node)
    try:
        await conn.q("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
        at, digests = (await conn.q("SELECT leasegrid_keep_snapshot(NULL)"))[0][0], []
        for rows in TABLES:
            table = rows if rows.startswith("bench") else "side"
            names = f"SELECT attname FROM pg_attribute WHERE attrelid = '{table}'::regclass AND attnum > 0 ORDER BY 1"
            line = f"md5(concat_ws(',', {', '.join(row[0] for row in await conn.q(names))}))"
            sums = "count(*), sum(ascii(h) * 65536 + ascii(substr(h, 2)) * 256 + ascii(substr(h, 3)))"
            digests.append(await conn.q(f"SELECT {sums} FROM (SELECT {line} h FROM {rows} r) hashes"))
        return at, digests
    finally:
        conn.close()


async def faults(c):
    node = random.choice(c.members)
    c.kill(node) if random.random() < 0.6 else c.signal(node, signal.SIGSTOP)
    await asyncio.sleep(random.uniform(1, 4))
    c.signal(node, signal.SIGCONT)
    c.start(node)
    await asyncio.sleep(random.uniform(2, 5))


async def archive(*args):
    return await asyncio.to_thread(cli, "archive", *args, timeout=300)


async def record(c, place):
    moments, steps, end = [], iter(range(10**6)), time.monotonic() + SECONDS

    async def change():
        step = next(steps)
        await ask(c, random.choice(c.running()), STEPS[step % len(STEPS)].format(step))
        await asyncio.sleep(1)

    async def read():
        try:
            moments.append(await asyncio.wait_for(snapshot(c, random.choice(c.running())), 30))
            await asyncio.sleep(SECONDS / 10)
        except (PgError, TimeoutError) as error:
            print(f"no snapshot: {error!r}")
            await asyncio.sleep(1)

    async def back_up():
        await asyncio.sleep(SECONDS / 2)
        print(
            await asyncio.gather(
                archive("backup", place, "--url", c.url(c.running()[0])), archive("prune", place, "--keep", 99)
            )
        )

    async def repeat(step):
        while time.monotonic() < end:
            await step()

    await asyncio.gather(*map(repeat, [change, read, back_up, lambda: faults(c)]))
    return moments


async def listed(place, condition):
    async with asyncio.timeout(300):
        while not ("any moment" in (said := (await archive("list", place))[1]) and condition(said)):
            await asyncio.sleep(0.5)


async def main():
    with cluster(FLAGS) as old:
        place, job = f"{old.root}/archive", ["bench", "main-job", "--connections", "32", "--long-leases", "100"]
        job += [f"--url={old.url(node)}" for node in old.members] + [
            "--rate",
            "300",
            "--warmup",
            "0",
            "--analysts",
            "0",
        ]
        assert (said := cli(*job, "--shipments", 50000, "--seconds", 1, timeout=300))[0] == 0, said
        await ask(old, 1, "CREATE TABLE side (id serial PRIMARY KEY, n int, note text); CREATE INDEX by_n ON side (n)")
        follower = subprocess.Popen([BIN, "archive", "follow", place, "--url", old.url(1)])
        load = subprocess.Popen([BIN, *job, "--reuse", "--seconds", str(SECONDS + 20)], stdout=subprocess.DEVNULL)
        try:
            await listed(place, bool)
            await asyncio.sleep(5)
            moments = await record(old, place)
            await listed(place, lambda said: int(said.split()[-1].rstrip(")")) > int(moments[-1][0]))
        finally:
            follower.kill()
            load.kill()
        old.reap()
        assert not old.exits and len({str(digests[-1]) for _, digests in moments}) > 2, (old.exits, moments)
        old.stop()
        assert (said := await archive("verify", place))[0] == 0, said
        wrong = []
        with cluster(FLAGS, 7, PORT + 100) as new:
            for at, digests in moments:
                restore = asyncio.create_task(archive("restore", place, "--to-clock", at, "--url", new.url(1)))
                await asyncio.sleep(random.uniform(0.3, 2))
                new.kill(node := random.choice(new.members[1:]))
                assert (said := await restore)[0] == 0, said
                new.start(node)
                assert not (problems := new.wait_healthy(120)), problems
                restored = (await snapshot(new, 1))[1]
                print(said[1].strip(), [own[0][0] for own in restored])
                wrong += [
                    (at, rows) for rows, *both in zip(TABLES, digests, restored, strict=True) if both[0] != both[1]
                ]
                tables = await ask(
                    new, 1, "SELECT string_agg(tablename, ', ') FROM pg_tables WHERE schemaname = 'public'"
                )
                await ask(new, 1, f"DROP TABLE {tables[0][0]}")
        return verdict("no table differs", wrong, not wrong)


sys.exit(asyncio.run(main()))
