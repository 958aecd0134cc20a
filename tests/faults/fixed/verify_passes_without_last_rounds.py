"""An archive loses the files of its last rounds, though a fold that covers some of them is there. `verify` says that
all is sound, and a restore of the latest moment succeeds without rows that had been archived.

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


def rounds_and_folded(archive):
    """All rounds, and those that a fold covers. A round is named for its start, and a fold for its start and end."""
    end = max((fold.stem.split("-")[1] for fold in archive.glob("**/folds/*.json")), default="")
    rounds = sorted(archive.glob("**/rounds/*.json"), key=lambda file: file.name)
    return rounds, [file for file in rounds if file.stem < end]


with (
    cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    archive = Path(c.root) / "archive"
    db.execute("CREATE TABLE orders (id serial PRIMARY KEY, clock bigint)")
    follower, deadline = subprocess.Popen([BIN, "archive", "follow", archive, "--url", c.url(1)]), time.monotonic() + 85
    try:
        while len(rounds_and_folded(archive)[1]) < 3:
            assert time.monotonic() < deadline, "there is no fold"
            db.execute("INSERT INTO orders DEFAULT VALUES")
            time.sleep(0.5)
    finally:
        follower.kill()
        follower.wait()

    def restored(name):
        said = cli("archive", "restore", archive, "--url", c.url(1), "--table", "orders", "--as", name)
        return db.execute(f"SELECT count(*) FROM {name}").fetchone()[0] if said[0] == 0 else said[1]

    before = restored("orders_before")
    rounds, folded = rounds_and_folded(archive)
    for file in [] if CONTROL else rounds[len(folded) - 1 :]:
        file.unlink()
    print("verify:", *(said := cli("archive", "verify", archive)))
    after = restored("orders_after")
got = f"verify exits with {said[0]}, and {after} of {before} archived rows come back"
sys.exit(verdict("verify fails, or all archived rows come back", got, said[0] != 0 or after == before))
