"""Twelve nodes get their zones one by one. Each zone is then lost in turn: killed, paused, and wiped. Each time every
row must be readable and writable within 2 s, no other zone's holder may lose its lease, and nothing may count as lost.
With $LEASEGRID_V3, that build of 0.3.0 writes the data. In the control there are four zones."""

import asyncio
import collections
import os
import shutil
import signal
import sys
import time

import cluster as harness
from cluster import cli
from lib import Canaries, ask, cluster, verdict

ZONES, ROWS = 4 if os.environ.get("CONTROL") == "1" else 3, 1_000_000
NEW, harness.BIN = harness.BIN, os.environ.get("LEASEGRID_V3", harness.BIN)


def start_in_zone(c, i):
    c.flags = ["--zone", f"zone{i % ZONES}"]
    c.start(i)


async def lose(c, zone, how):
    """Returns what went wrong."""
    assert not (problems := c.wait_healthy(300)), problems
    assert "if any one zone fails" in str(notes := c.status(1)["notes"]), notes
    lost, left = ([i for i in c.members if (i % ZONES == zone) == is_lost] for is_lost in (True, False))
    canaries = Canaries(c, "t")
    holders = [asyncio.create_task(canaries.hold(i)) for i in left]
    await asyncio.sleep(4)
    for i in lost:
        c.signal(i, signal.SIGSTOP)
    if how != "paused":
        c.kill(*lost)
    began = time.monotonic()
    updates = (ask(c, left[0], f"UPDATE t SET v = v + 1 WHERE id = {k}", 2) for k in range(0, ROWS, ROWS // 100))
    wrong = collections.Counter(str(got)[:60] for got in await asyncio.gather(*updates) if got != [])
    print(f"zone {zone} {how}: 100 updates ended after {time.monotonic() - began:.2f} s")
    if (got := await ask(c, left[1], "SELECT count(*), sum(v) FROM t")) != [[str(ROWS), str(100 * (zone + 1))]]:
        wrong[f"the table has {got}"] += 1
    if "Nothing is lost" not in (got := (await asyncio.to_thread(cli, "accept-loss", "--dir", c.dir(left[0])))[1]):
        wrong[got] += 1
    if "could lose data" not in str(notes := (await asyncio.to_thread(c.status, left[0]))["notes"]):
        wrong[f"status does not warn of a second zone: {notes}"] += 1
    await asyncio.sleep(4)
    wrong["leases lost"] += canaries.lost
    for holder in holders:
        holder.cancel()
    for i in lost:
        if how == "wiped":
            shutil.rmtree(c.dir(i))
        c.signal(i, signal.SIGCONT)
        start_in_zone(c, i)
    return dict(+wrong)


with cluster("--split-kib 1024", 12) as c:
    for sql in (
        "CREATE TABLE t (id bigint PRIMARY KEY, v int, note text)",
        # 0.3.0 refuses that many bytes in one statement.
        f"INSERT INTO t SELECT g, 0, repeat(md5(g::text), 8) FROM generate_series(0, {ROWS // 2 - 1}) g",
        f"INSERT INTO t SELECT g, 0, repeat(md5(g::text), 8) FROM generate_series({ROWS // 2}, {ROWS - 1}) g",
    ):
        assert (got := asyncio.run(ask(c, 1, sql, 300))) == [], got
    if harness.BIN != NEW:
        c.stop()
        harness.BIN = NEW
        for i in c.members:
            c.start(i)
    for i in c.members:
        assert not (problems := c.wait_healthy(60)), problems
        c.kill(i)
        start_in_zone(c, i)
    got = [asyncio.run(lose(c, zone, how)) for zone, how in enumerate(["killed", "paused", "wiped"])]
    got.append(c.wait_healthy(300))
    sys.exit(verdict("nothing goes wrong", got, not any(got)))
