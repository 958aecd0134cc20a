"""A restore has read most of a table when its keys expire, its node freezes, or its node dies. It must go on from about
there, though a change of definitions sweeps up unnamed storage meanwhile, and the frozen node wakes."""

import asyncio
import os
import signal
import sys
import threading

from bucket import PLACE, Bucket
from cluster import cli
from lib import ask, cluster, verdict

DIGEST = "SELECT count(*), sum(id), md5(string_agg(left(note, 4), '' ORDER BY id)) FROM {}"


def sql(text):
    assert not isinstance(rows := asyncio.run(ask(c, 2, text, 120)), str), rows
    return rows


def restore(name, late=None, backup=1):
    """Returns the exit code, the output and the count of files read. `late` has the requests once 80% are read."""
    read = set()

    def watch(request, key):
        if key.endswith(".rows"):
            if late and len(read) > 0.8 * len(files) and late(request):
                return True
            read.add(key)
            latest.add(key)

    bucket.fault = watch
    latest.clear()
    flags = f"--table t --as {name} --backup {backup} --url {c.url(1)}".split()
    return *cli("archive", "restore", PLACE, *flags, timeout=200), len(latest)


def once(fault):
    first = threading.Lock()
    return lambda _: first.acquire(blocking=False) and (fault(), latest.clear(), False)[-1]


def expire(request):
    return request.refuse(400, "ExpiredToken")


os.environ["LEASEGRID_SEGMENT_KIB"], bucket, latest, shares = "64", Bucket(), set(), []
with cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 7) as c:
    sql("CREATE TABLE t (id int PRIMARY KEY, note text)")
    sql("INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 16000) g")
    assert all(cli("archive", "backup", PLACE, "--url", c.url(1))[0] == 0 for _ in range(2))
    files, before = (
        [key for key in bucket.files if "/000001/" in key and key.endswith(".rows")],
        sql(DIGEST.format("t")),
    )

    def check(name, outcome):
        assert outcome[0] == 0 and sql(DIGEST.format(name)) == before, outcome
        shares.append(round(outcome[2] / len(files), 2))

    assert "expired" in (failed := restore("a", expire))[1] and failed[0] == 1, failed
    sql("CREATE TABLE other (id int)")
    needed = set(latest)
    check("a", restore("a"))
    needed |= latest

    outcome = restore("b", once(lambda: c.freeze(1)))
    c.signal(1, signal.SIGCONT)
    assert not (problems := c.wait_healthy(90)), problems
    check("b", outcome)

    # What was left for another moment must not be used.
    assert restore("c", expire, backup=2)[0] == 1
    check("c", restore("c"))
    assert needed <= latest, needed - latest
    shares.pop()

    check("d", restore("d", once(lambda: c.kill(1))))
    assert sql(DIGEST.format("b")) == before
    sys.exit(verdict(f"it reads under 70% of {len(files)} files again", shares, max(shares) < 0.7))
