"""`follow` is restarted a few times, which makes short rounds. One of those is then lost. `list` still shows one span
in which any moment can be restored, as before, but a restore of its end fails.

With CONTROL=1 no file is removed."""

import os
import subprocess
import sys
import time
from pathlib import Path

import psycopg
from cluster import BIN, cli
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"


def rounds(archive):
    return sorted(archive.glob("**/rounds/*.json"), key=lambda file: file.name)


with (
    cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    archive = Path(c.root) / "archive"
    db.execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    for _ in range(5):
        db.execute("INSERT INTO orders DEFAULT VALUES")
        time.sleep(0.5)
        count, deadline = len(rounds(archive)), time.monotonic() + 15
        follower = subprocess.Popen([BIN, "archive", "follow", archive, "--url", c.url(1)], stdout=subprocess.DEVNULL)
        while (
            len(rounds(archive)) == count or not any(archive.glob("backups/*.json"))
        ) and time.monotonic() < deadline:
            time.sleep(0.05)
        follower.terminate()
        follower.wait()
    for fold in archive.glob("**/folds/*.json"):  # There is one only if a minute has just ended.
        fold.unlink()
    before = cli("archive", "list", archive)
    if not CONTROL:
        rounds(archive)[-2].unlink()
    print("list:", *(after := cli("archive", "list", archive)))
    print(
        "restore:",
        *(said := cli("archive", "restore", archive, "--url", c.url(1), "--table", "orders", "--as", "back")),
    )
got = f"list says {'the same' if after == before else 'something else'}, and the restore exits with {said[0]}"
sys.exit(verdict("list shows the gap, or the restore succeeds", got, after != before or said[0] == 0))
