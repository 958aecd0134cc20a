"""Tablets of many tiny segments, some written seldom, go from 0.6.0 ($LEASEGRID_V6) to this release, back, forward and
past `finalize`, and then meet faults. No acknowledged write is lost, no snapshot changes, and a feed's copy is right.
Each flush syncs hundreds of files, so this needs an idle machine, or a TMPDIR in memory."""

import asyncio
import contextlib
import itertools
import json
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import cluster as nodes
import feed
from lib import ask, cluster, connect, verdict
from pg import PgError

NEW, OLD = nodes.BIN, os.environ["LEASEGRID_V6"]
ROWS, LOAD = 20_000, 3000
TABLES = ["hot", "cold"]
# The seconds between one writer's statements.
PAUSES = {"hot": 0.02, "cold": 3}
FAULTS = ["kill all", "kill", "drain", "kill two", "pause", "kill all", "wipe", "kill", "kill all"]
# What each row may hold, where that is not 0. None is no row.
possible = {table: {} for table in TABLES}
values, counts, wrong, stop = itertools.count(1), Counter(), [], asyncio.Event()


def rows(first, last, v=0):
    return f"SELECT g, {v}, repeat(md5(g::text), 6) FROM generate_series({first}, {last}) g"


async def write(c, table, keys):
    """A statement whose outcome is unknown may still take effect, so its key is not written again."""
    while not stop.is_set():
        key, v = keys.pop(random.randrange(len(keys))), next(values)
        sql = f"INSERT INTO {table} {rows(key, key, v)} ON CONFLICT (id) DO UPDATE SET v = {v}"
        if table == "hot" and v % 5 == 0:
            sql, v = f"DELETE FROM {table} WHERE id = {key}", None
        if await ask(c, random.choice(c.running() or [1]), sql) == []:
            possible[table][key] = {v}
            keys.append(key)
            counts[table] += 1
        else:
            possible[table].setdefault(key, {0}).add(v)
        await asyncio.sleep(PAUSES[table])


async def load(c):
    """Splits and compacts `hot`."""
    for first in itertools.count(ROWS + 1, LOAD):
        if stop.is_set():
            return
        is_saved = (
            await ask(c, random.choice(c.running() or [1]), f"INSERT INTO hot {rows(first, first + LOAD - 1)}") == []
        )
        possible["hot"].update({key: {0} if is_saved else {0, None} for key in range(first, first + LOAD)})
        counts["loads"] += is_saved
        await asyncio.sleep(8)


async def hold_snapshot(c, seconds):
    scan = "SELECT count(*), sum(v), sum(id::bigint * v) FROM (TABLE hot UNION ALL TABLE cold) t"
    while not stop.is_set():
        try:
            with contextlib.closing(await connect(c, random.choice(c.members))) as conn:
                await conn.q("BEGIN ISOLATION LEVEL REPEATABLE READ")
                first, end = await conn.q(scan), time.monotonic() + seconds
                while time.monotonic() < end and not stop.is_set():
                    await asyncio.sleep(4)
                    if (now := await conn.q(scan)) != first:
                        wrong.append(("a snapshot changed", first, now))
                    counts["snapshots read again"] += 1
        except PgError as e:
            counts[f"snapshots ended by {e.code}"] += 1
            await asyncio.sleep(1)


async def settle(c):
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 200)), problems


async def restart(c, program, ids):
    nodes.BIN = program
    for node in ids:
        c.kill(node)
        c.start(node)
        await asyncio.sleep(1)
        await settle(c)
    await catch_up(c)
    print("restarted", ids, dict(counts), flush=True)


async def strike(c, fault):
    if fault != "wipe":
        return await feed.strike(c, fault)
    c.kill(node := random.choice(c.members))
    for shard in Path(c.dir(node), "segments").iterdir():
        shard.unlink()
    c.start(node)
    await asyncio.sleep(1)
    await settle(c)


async def catch_up(c):
    """A tablet keeps only so many segments of changes, and these are tiny."""
    assert await asyncio.to_thread(feed.follow(c, TABLES, Path(c.root, "feed"), "--once").wait) == 0


async def check(c):
    await catch_up(c)
    copy = feed.Copy()
    for line in feed.lines(Path(c.root, "feed")):
        copy.apply(line)
    for table in TABLES:
        found = await ask(c, 1, f"SELECT to_json(t) FROM {table} t ORDER BY id", 200)
        assert not isinstance(found, str), found
        found = [json.loads(row) for [row] in found]
        if copy.table(table) != found:
            wrong.append(("the feed's copy differs", table))
        held, may_hold = {row["id"]: row["v"] for row in found}, possible[table]
        for key in {*range(1, ROWS + 1), *held, *may_hold}:
            if held.get(key) not in may_hold.get(key, {0}):
                wrong.append((table, key, held.get(key), may_hold.get(key)))
        for key in random.sample(sorted(may_hold), min(len(may_hold), 100)):
            got = await ask(c, 2, f"SELECT v FROM {table} WHERE id = {key}")
            if got != ([[str(held[key])]] if key in held else []):
                wrong.append(("a lookup differs from the scan", table, key, got))


async def main(c):
    for table in TABLES:
        create = f"CREATE TABLE {table} (id int PRIMARY KEY, v int, pad text) WITH (keep_changes = '1 hour')"
        for sql in create, f"INSERT INTO {table} {rows(1, ROWS)}":
            assert (got := await ask(c, 1, sql, 200)) == [], got
    await catch_up(c)
    work = [write(c, table, list(range(first, ROWS + 1, 2))) for table in TABLES for first in (1, 2)]
    work = asyncio.gather(*work, load(c), *(hold_snapshot(c, seconds) for seconds in (20, 40, 90, 300)))
    await restart(c, NEW, c.members)
    await restart(c, OLD, c.members[:4])
    await restart(c, NEW, c.members[:4])
    await asyncio.sleep(12)
    assert (said := await asyncio.to_thread(nodes.cli, "finalize", "--dir", c.dir(1)))[0] == 0, said
    for fault in FAULTS:
        await asyncio.sleep(random.uniform(3, 15))
        await strike(c, fault)
        await catch_up(c)
        print(dict(counts), wrong[:3], flush=True)
    stop.set()
    await work
    await strike(c, "kill all")
    await check(c)
    assert counts["hot"] and counts["cold"] and counts["snapshots read again"] and not c.exits, (counts, c.exits)
    return verdict("nothing wrong", wrong[:10], not wrong)


nodes.BIN = OLD
with cluster("--segment-kib 16 --split-kib 2048 --memory-mib 512 --row-cache-mib 1 --rebuild-after-secs 2") as c:
    sys.exit(asyncio.run(main(c)))
