"""The commands do not notice that the cluster still runs the previous release, as it does between installing the
new program and restarting the nodes. (1) `remove` says "Nothing depends on its disk" at once, while shards are
still only there; after three such removals at once, and the wipes that they allow, rows are lost. (2) `backup`, the
usual step before an upgrade, labels 0.1.0's definitions as format 2, so 0.1.0 refuses the backup and the new
`restore` does not respell it. With a column named `order` in a check, neither can restore it."""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile

import cluster as harness
from lib import ask, cluster, verdict

CONTROL, OLD = (
    os.environ.get("CONTROL"),
    os.environ["LEASEGRID_OLD"],
)  # The control restarts the nodes on the new build first.
NEW = harness.BIN


def new_command(*args):
    done = subprocess.run([NEW, *map(str, args)], capture_output=True, text=True, timeout=60)
    return done.returncode, done.stdout + done.stderr


def upgrade(c):
    c.stop()
    harness.BIN = NEW
    for i in c.members:
        c.start(i)
    assert not (problems := c.wait_healthy(60)), problems


async def main():
    harness.BIN = OLD
    with cluster("--row-cache-mib 16 --threads 1 --segment-kib 256", 10) as c:
        assert (
            await ask(
                c,
                1,
                "CREATE TABLE stops (id int PRIMARY KEY, order int CHECK (order > 0)); INSERT INTO stops VALUES (1, 1)",
            )
            == []
        )
        if CONTROL:
            upgrade(c)
        print("backup:", backup := new_command("backup", f"{c.root}/backup", "--url", c.url(1)))
        assert await ask(c, 1, "DROP TABLE stops") == []

        assert (
            await ask(
                c,
                1,
                "CREATE TABLE t AS SELECT g, md5(g::text) || md5((-g)::text) AS v FROM generate_series(1, 600000) g",
                60,
            )
            == []
        )
        await asyncio.sleep(15)  # A quiet tablet flushes after 10 s.
        assert not (problems := c.wait_healthy(60)), problems

        def held(i):
            return len(os.listdir(f"{c.dir(i)}/segments")) if os.path.isdir(f"{c.dir(i)}/segments") else 0

        leaving = sorted(c.members[1:], key=held)[-3:]
        answers = await asyncio.gather(
            *(asyncio.to_thread(new_command, "remove", i, "--dir", c.dir(1)) for i in leaving)
        )
        for i, (code, said) in zip(leaving, answers, strict=False):
            print(f"remove {i}:", code, said.splitlines()[-1])
            if code == 0:
                c.members.remove(i)
                c.kill(i)
                shutil.rmtree(c.dir(i))
        await asyncio.sleep(5)
        got = await ask(c, 1, "SELECT count(*), sum(length(v)) FROM t")
        bad = verdict([["600000", "38400000"]], got, got == [["600000", "38400000"]])
        kept = backup[0] == 0 and tempfile.mkdtemp()
        if kept:
            os.rename(f"{c.root}/backup", kept)
    if kept:
        harness.BIN = NEW
        with cluster("--row-cache-mib 16 --threads 1", 6) as c:
            got = new_command("restore", "--trust-dates", kept, "--url", c.url(1))
            print(
                "0.1.0 says:",
                subprocess.run(
                    [OLD, "restore", kept, "--url", c.url(1)], capture_output=True, text=True
                ).stderr.strip(),
            )
            shutil.rmtree(kept)
            bad |= verdict("a backup that was not refused restores", got, got[0] == 0)
    return bad


sys.exit(asyncio.run(main()))
