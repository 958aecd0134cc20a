"""Under the main job, with kills, pauses, splits, moves, loads and changes of definition, a copy from the feed equals the
tables, and a restore to a moment equals a snapshot that was read then. Backups and prunes run meanwhile, and the smaller
cluster that restores loses a node too. A damaged, missing or foreign file is named, and leaves that cluster empty."""

import asyncio
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BIN, cli
from feed import Copy, follow, lines
from lib import PORT, ask, cluster, connect, verdict
from pg import PgError

SECONDS = int(os.environ.get("SECONDS_OF_FAULTS", 60))
FLAGS = "--row-cache-mib 32 --split-kib 8192 --segment-kib 1024"
# The one whose definition changes is read first, since a change fails a snapshot that has yet to read it.
TABLES = ["side", "(SELECT * FROM side WHERE n = 7)", "bench_events", "bench_hubs", "bench_shipments"]
FED = ["bench_shipments", "side"]
FAULTS = itertools.cycle(["kill", "pause", "drain", "kill", "pause", "kill"])
STEPS = [
    "INSERT INTO side (n, note) SELECT g % 1000, md5(g::text) FROM generate_series(1, 60000) g",
    # This makes its tablets split.
    "INSERT INTO bench_shipments SELECT id + 1000000 * ({0} + 1), customer_id, hub_id, weight_grams, origin, destination,"
    " manifest, status, 0, 0, 0, now() FROM bench_shipments WHERE id < 40000",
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


async def owners(c):
    """Of each tablet of the shipments."""
    question = "SELECT owner FROM leasegrid.tablets WHERE table_name = 'bench_shipments'"
    while isinstance(rows := await ask(c, random.choice(c.running()), question), str):
        await asyncio.sleep(0.5)
    return [int(owner) for [owner] in rows]


async def drain(c):
    async with asyncio.timeout(200):
        node = random.choice(await owners(c))
        while node in await owners(c):
            await asyncio.to_thread(cli, "drain", node, "--dir", c.dir(node), timeout=3)
        while (await asyncio.to_thread(cli, "drain", node, "--dir", c.dir(node), "--cancel"))[0]:
            await asyncio.sleep(0.5)


async def faults(c):
    node = random.choice(c.members)
    if (fault := next(FAULTS)) == "drain":
        return await drain(c)
    c.kill(node) if fault == "kill" else c.signal(node, signal.SIGSTOP)
    await asyncio.sleep(random.uniform(1, 4))
    c.signal(node, signal.SIGCONT)
    c.start(node)
    await asyncio.sleep(random.uniform(2, 5))


async def archive(*args):
    return await asyncio.to_thread(cli, "archive", *args, timeout=300)


async def record(c, place):
    moments, steps, end = [], iter(range(10**6)), time.monotonic() + SECONDS

    undone = set(STEPS)

    async def change():
        sql = STEPS[(step := next(steps)) % len(STEPS)]
        if await ask(c, random.choice(c.running()), sql.format(step)) == []:
            undone.discard(sql)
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
        while time.monotonic() < end or undone:
            await step()

    await asyncio.gather(*map(repeat, [change, read, back_up, lambda: faults(c)]))
    return moments


async def listed(place, condition):
    async with asyncio.timeout(300):
        while not ("any moment" in (said := (await archive("list", place))[1]) and condition(said)):
            await asyncio.sleep(0.5)


async def differ_from_feed(c, path):
    # This waits for the commits that were under way.
    assert await ask(c, 1, f"BEGIN; LOCK TABLE {', '.join(FED)}; COMMIT", 100) == []
    assert follow(c, FED, path, "--once").wait() == 0
    copy, wrong = Copy(), []
    for line in lines(path):
        copy.apply(line)
    print(copy.ops)
    assert set(copy.ops) == set("rcudt")
    for table in FED:
        rows = await ask(c, 1, f"SELECT to_json(t) FROM {table} t ORDER BY id", 200)
        wrong += [] if copy.table(table) == [json.loads(row) for [row] in rows] else [("feed", table)]
    return wrong


def values(place, pattern):
    return [json.loads(own.read_text())["value"] for own in sorted(place.glob(pattern), key=os.path.basename)]


def middle(section):
    return section["margins"][0] + section["stored"]["bytes"] // 2


def flipped(sound, at=99):
    return sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]


async def drop_tables(c):
    tables = await ask(c, 1, "SELECT string_agg(tablename, ', ') FROM pg_tables WHERE schemaname = 'public'")
    await ask(c, 1, f"DROP TABLE {tables[0][0]}")


async def check_flaws(c, place):
    """In the largest file of the first backup, and in that of the changes which follow it."""
    first, second, *_ = (own["contents"]["at"] for own in values(place, "backups/*"))
    rounds = [own for own in values(place, "**/rounds/*.json") if first < own["until"]["at"] < second]
    # A restore reads no changes of storage that `TRUNCATE` has replaced by then.
    live = [str(id) for ids in rounds[-1]["storage"].values() for id in ids]
    sections = [section for own in rounds for id in live for section in own["files"].get(id, [])]
    changes = {place / own["stored"]["path"]: middle(own) for own in sections}
    restore = "restore", place, "--to-clock", rounds[-1]["until"]["at"], "--url", c.url(1)
    for files in place.glob("data/*1/**/*.rows"), changes:
        *_, other, file = sorted(files, key=os.path.getsize)
        sound = file.read_bytes()
        for wrong in flipped(sound, changes.get(file, 99)), None, other.read_bytes():
            file.unlink() if wrong is None else file.write_bytes(wrong)
            for code, said in await archive("verify", place), await archive(*restore):
                assert code == 1 and file.name in said, said
            assert await ask(c, 1, "SELECT FROM pg_tables WHERE schemaname = 'public'") == []
        file.write_bytes(sound)


async def check_flaw_in_replaced_storage(c, place, moments):
    """In the largest file of changes that lies between a moment and its backup, and whose storage is gone by then."""
    backups = [own["contents"]["at"] for own in values(place, "backups/*")]
    all_rounds, files = values(place, "**/rounds/*.json"), {}
    for at, digests in moments:
        backup = max(own for own in backups if own <= int(at))
        rounds = [own for own in all_rounds if backup < own["until"]["at"] <= int(at)]
        for own in rounds:
            for id in set(own["files"]) - {str(id) for ids in rounds[-1]["storage"].values() for id in ids}:
                files |= {place / part["stored"]["path"]: (at, digests, middle(part)) for part in own["files"][id]}
    assert files, "no storage was replaced"
    at, digests, byte = files[file := max(files, key=os.path.getsize)]
    file.write_bytes(flipped(sound := file.read_bytes(), byte))
    code, said = await archive("verify", place)
    assert code == 1 and file.name in said, said
    code, said = await archive("restore", place, "--to-clock", at, "--url", c.url(1))
    print(f"with a flaw in one of {len(files)} files of replaced storage:", said.strip())
    if code:
        assert code == 1 and file.name in said, said
        assert await ask(c, 1, "SELECT FROM pg_tables WHERE schemaname = 'public'") == []
    else:
        assert (await snapshot(c, 1))[1] == digests
        await drop_tables(c)
    file.write_bytes(sound)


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
        for table in FED:
            assert await ask(old, 1, f"ALTER TABLE {table} SET (keep_changes = '1 hour')") == []
        assert follow(old, FED, path := Path(old.root, "lines"), "--once").wait() == 0
        reader, tablets = follow(old, FED, path), len(await owners(old))
        follower = subprocess.Popen([BIN, "archive", "follow", place, "--url", old.url(1)])
        load = subprocess.Popen([BIN, *job, "--reuse", "--seconds", str(SECONDS + 20)], stdout=subprocess.DEVNULL)
        try:
            await listed(place, bool)
            await asyncio.sleep(5)
            moments = await record(old, place)
            await listed(place, lambda said: int(said.split()[-1].rstrip(")")) > int(moments[-1][0]))
            assert reader.poll() is None, "the feed has failed"
        finally:
            for process in follower, load, reader:
                process.kill()
                process.wait()
        assert len(await owners(old)) > tablets, "no tablet has split"
        wrong = await differ_from_feed(old, path)
        old.reap()
        assert not old.exits and len({str(digests[-1]) for _, digests in moments}) > 2, (old.exits, moments)
        old.stop()
        assert (said := await archive("verify", place))[0] == 0, said
        with cluster(FLAGS, 7, PORT + 100) as new:
            # A fold would spare a restore the damaged file.
            folds = {own: own.read_bytes() for own in Path(place).glob("**/folds/*.json")}
            for fold in folds:
                fold.unlink()
            await check_flaws(new, Path(place))
            for fold, sound in folds.items():
                fold.write_bytes(sound)
            await check_flaw_in_replaced_storage(new, Path(place), moments)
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
                await drop_tables(new)
        return verdict("no table differs", wrong, not wrong)


sys.exit(asyncio.run(main()))
