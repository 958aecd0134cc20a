"""A quiet tablet of many segments keeps its few updates in its log. They outlast drains, removals, loads, merges and
kills, and are in backups, archives and feeds. After the loss of three disks, no row that is left has an old value."""

import asyncio
import contextlib
import glob
import itertools
import json
import os
import random
import re
import subprocess
import sys
from pathlib import Path

import feed
from cluster import BIN, cli
from lib import ask, cluster, connect, verdict
from loss import accept_loss

ROWS = 40_000
TABLES = ["plain", "fed"]
written, values, wrong = {}, itertools.count(1), []


async def run(c, sql):
    assert not isinstance(got := await ask(c, 1, sql, 200), str), (sql, got)
    return got


async def command(*args):
    assert (said := await asyncio.to_thread(cli, *args, timeout=200))[0] == 0, (args, said)


async def update(c):
    for key in random.sample(range(1, ROWS + 1), 12):
        written[key] = next(values)
        await run(c, "; ".join(f"UPDATE {table} SET v = {written[key]} WHERE id = {key}" for table in TABLES))


async def check(c, step, tables=TABLES):
    for table in tables:
        got = {int(id): int(v) for id, v in await run(c, f"SELECT id, v FROM {table} WHERE v > 0")}
        if got != written:
            wrong.append((step, table, sorted(got.items() ^ written.items())[:5]))
    print(step, wrong, flush=True)


def shards(c):
    return {os.path.basename(path).split("-")[1] for path in glob.glob(f"{c.root}/node-*/segments/*")}


async def main(c, cleanup):
    archive, url, fed = f"{c.root}/archive", f"--url={c.url(1)}", Path(c.root, "feed")
    fill = "INSERT INTO {} SELECT g, 0, repeat(md5(g::text), 6) FROM generate_series({}, {}) g"
    for table, option in zip(TABLES, ["", "WITH (keep_changes = '1 hour')"], strict=True):
        await run(c, f"CREATE TABLE {table} (id int PRIMARY KEY, v int, pad text) {option}")
        await run(c, fill.format(table, 1, ROWS))
    assert feed.follow(c, ["fed"], fed, "--once").wait() == 0
    await asyncio.sleep(30)
    before = shards(c)
    await update(c)
    await asyncio.sleep(13)
    print(len(before), "segments, and", len(shards(c) - before), "new ones after the updates")

    await command("archive", "backup", archive, url)
    await command("archive", "restore", archive, url, "--table", "plain", "--as", "backed_up")
    await check(c, "a backup", ["backed_up"])
    cleanup.callback((follower := subprocess.Popen([BIN, "archive", "follow", archive, url])).kill)
    while "any moment" not in cli("archive", "list", archive)[1]:
        await asyncio.sleep(0.5)

    snapshot, scan = await connect(c, 1), "SELECT sum(v), count(*) FROM (TABLE plain UNION ALL TABLE fed) t"
    await update(c)
    seen = await snapshot.q(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {scan}")
    await asyncio.sleep(4)

    async def kill(*victims):
        c.kill(*victims)
        await asyncio.sleep(3)
        for node in victims:
            c.start(node)
        await asyncio.sleep(1)

    async def remove(node):
        await command("remove", node, "--dir", c.dir(1))
        c.kill(node)
        c.members.remove(node)

    steps = {
        "a drain": lambda: command("drain", 10, "--dir", c.dir(1)),
        "a removal": lambda: remove(10),
        "two kills": lambda: kill(2, 3),
        "a load": lambda: run(c, "; ".join(fill.format(table, ROWS + 1, 3 * ROWS) for table in TABLES)),
        "two more kills": lambda: kill(4, 5),
    }
    for step, take in steps.items():
        await update(c)
        await take()
        assert not (problems := await asyncio.to_thread(c.wait_healthy, 200)), problems
        await check(c, step)
        if (now := await snapshot.q(scan)) != seen:
            wrong.append((step, "the snapshot changed", seen, now))
    snapshot.close()

    await update(c)
    [[moment]] = await run(c, "SELECT leasegrid_clock(0)")
    restore = "archive", "restore", archive, url, "--to-clock", moment, "--table", "plain", "--as", "followed"
    await asyncio.sleep(15)
    await command(*restore)
    await check(c, "a followed archive", ["followed"])
    follower.kill()
    await command("archive", "stop", archive, url)
    await run(c, "DROP TABLE backed_up, followed")

    count = "SELECT count(*) FROM leasegrid.tablets WHERE table_name = 'plain'"
    [[before]] = await run(c, count)
    await run(c, f"DELETE FROM plain WHERE id > {ROWS}")
    async with asyncio.timeout(120):
        while int((await run(c, count))[0][0]) >= int(before):
            await update(c)
            await asyncio.sleep(2)
    await check(c, "a merge")

    await update(c)
    await kill(*c.members)
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 200)), problems
    await check(c, "a kill of all")
    assert feed.follow(c, ["fed"], fed, "--once").wait() == 0
    copy = feed.Copy()
    for line in feed.lines(fed):
        copy.apply(line)
    if copy.table("fed") != [json.loads(row) for [row] in await run(c, "SELECT to_json(t) FROM fed t ORDER BY id")]:
        wrong.append("the feed's copy differs")

    await update(c)
    c.kill(7, 8, 9)
    del c.members[6:]
    await asyncio.sleep(10)
    print((await asyncio.to_thread(accept_loss, c, 1))[-600:])
    assert not (problems := await asyncio.to_thread(c.wait_healthy, 200)), problems
    for table in TABLES:
        left = await run(c, f"SELECT id, v FROM {table}")
        print(len(left), "rows are left of", table)
        wrong.extend(("accept-loss", table, id, v) for id, v in left if int(v) != written.get(int(id), 0))
    logs = "".join(Path(log).read_text() for log in glob.glob(f"{c.root}/node-*.log"))
    print("the longest log read:", max(map(int, re.findall(r"from (\d+) bytes of log", logs))), "bytes")
    return verdict("nothing wrong", (wrong[:10], c.exits), not wrong and not c.exits)


flags = "--segment-kib 32 --split-kib 8192 --memory-mib 512 --row-cache-mib 1 --rebuild-after-secs 2"
with cluster(flags, 10) as c, contextlib.ExitStack() as cleanup:
    sys.exit(asyncio.run(main(c, cleanup)))
