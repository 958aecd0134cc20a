"""An archive of $LEASEGRID_V6 is followed through a rolling upgrade and `finalize`. Each stage's moment must come back,
also through folds of the old rounds. The old program must read the archive until `finalize`."""

import asyncio
import contextlib
import glob
import os
import subprocess
import sys
import time

import cluster as nodes
from cluster import BIN, cli
from lib import ask, cluster, verdict

OLD, HOUR, ROWS = os.environ["LEASEGRID_V6"], 3600 * 10**6 << 12, "SELECT count(*), sum(n::bigint * id) FROM {}"


def sql(text):
    assert not isinstance(rows := asyncio.run(ask(c, 2, text, 90)), str), rows
    return rows


def until(condition):
    end = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.3)


@contextlib.contextmanager
def followed(program):
    with subprocess.Popen([program, "archive", "follow", archive, "--url", c.url(1)]) as command:
        try:
            until(lambda: "any moment" in cli("archive", "list", archive)[1])
            yield
        finally:
            command.kill()


def change():
    sql(f"UPDATE t SET n = n + 1 WHERE id % 7 = {len(moments)}; DELETE FROM t WHERE id % 99 = {len(moments)}")
    moments.append((at := sql("SELECT leasegrid_clock(0)")[0][0], sql(ROWS.format("t"))))
    until(lambda: int(cli("archive", "list", archive)[1].split()[-1].rstrip(")")) > int(at))


def check_all(node):
    for at, rows in moments:
        said = cli("archive", "restore", archive, "--to-clock", at, "--table=t", "--as=u", "--url", c.url(node))
        assert said[0] == 0 and sql(ROWS.format("u")) == rows, said
        sql("DROP TABLE u")


def upgrade(some):
    for node in some:
        c.kill(node)
        c.start(node)
        assert not (problems := c.wait_healthy(90)), problems


nodes.BIN, moments = OLD, []
with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    archive = f"{c.root}/archive"
    sql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 50000), 0")
    with followed(OLD):
        change()
        nodes.BIN = BIN
        upgrade([4, 5, 6])
        change()
    upgrade([1])
    with followed(BIN):
        change()
        check_all(1)
        check_all(3)
        assert subprocess.run([OLD, "archive", "verify", archive]).returncode == 0
        upgrade([2, 3])
        assert (said := cli("finalize", "--dir", c.dir(1)))[0] == 0, said
        # An hour gets a fold only if it has rounds in two minutes.
        sql(f"SELECT leasegrid_clock(leasegrid_clock(0) + {HOUR // 60})")
        change()
        sql(f"SELECT leasegrid_clock({(int(moments[-1][0]) // HOUR + 1) * HOUR})")
        change()
        change()
        until(lambda: glob.glob(f"{archive}/folds/*.json"))
    check_all(1)
    listed, verified = cli("archive", "list", archive), cli("archive", "verify", archive)
    assert "any moment from backup 1" in listed[1] and verified[0] == 0, (listed, verified)
    assert cli("archive", "backup", archive, "--url", c.url(1))[0] == 0
    assert cli("archive", "prune", archive, "--keep=1")[0] == 0
    sys.exit(verdict("a sound archive", verified := cli("archive", "verify", archive), verified[0] == 0))
