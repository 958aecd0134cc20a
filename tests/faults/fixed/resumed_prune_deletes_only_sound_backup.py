"""A prune is interrupted. A file that it has read then rots, and `verify` reports that. The prune is run again, goes on
from its note, and deletes the only backup from which the table could still be restored.

The first prune is held at its last file, as by a share that hangs. With CONTROL=1 there is no first prune."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psycopg
from cluster import BIN, cli
from lib import cluster, verdict

CONTROL = os.environ.get("CONTROL") == "1"
# A check writes its note after 1,024 files, and each table has two.
TABLES = 515


def interrupt_prune(archive, last):
    before, aside = set(archive.rglob("*prune*")), archive.parent / "aside"
    last.rename(aside)
    os.mkfifo(last)
    prune, deadline = subprocess.Popen([BIN, "archive", "prune", archive, "--keep", "1"]), time.monotonic() + 10
    while set(archive.rglob("*prune*")) == before and time.monotonic() < deadline and prune.poll() is None:
        time.sleep(0.1)
    time.sleep(0.3)
    prune.send_signal(signal.SIGINT)
    try:
        prune.wait(3)
    except subprocess.TimeoutExpired:
        prune.kill()
        prune.wait()
    aside.replace(last)


with (
    cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    archive = Path(c.root) / "archive"
    db.execute("CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (1, 'first')")
    assert (said := cli("archive", "backup", archive, "--url", c.url(1)))[0] == 0, said
    for first in range(0, TABLES, 103):
        names = [f"t{n}" for n in range(first, first + 103)]
        db.execute(";".join(f"CREATE TABLE {name} (id int PRIMARY KEY)" for name in names))
        db.execute(";".join(f"INSERT INTO {name} VALUES (1)" for name in names))
    # The second backup's largest file has these orders.
    db.execute("TRUNCATE orders; INSERT INTO orders SELECT n, md5(n::text) FROM generate_series(1, 1000) n")
    assert (said := cli("archive", "backup", archive, "--url", c.url(1)))[0] == 0, said
    files = sorted(archive.glob("data/000002/*/*.rows"), key=str)
    rotten = max(files, key=lambda file: file.stat().st_size)

    if not CONTROL:
        interrupt_prune(archive, files[-1])
    content = bytearray(rotten.read_bytes())
    content[len(content) // 2] ^= 0xFF
    rotten.write_bytes(content)
    print("verify:", *(said := cli("archive", "verify", archive)))
    assert said[0] != 0
    print("prune:", *(pruned := cli("archive", "prune", archive, "--keep", 1)))
    whole = []
    for number in (2, 1):
        said = cli(
            "archive",
            "restore",
            archive,
            "--url",
            c.url(1),
            "--backup",
            number,
            "--table",
            "orders",
            "--as",
            f"orders{number}",
        )
        print(f"restore of backup {number}:", *said)
        whole += [number] * (said[0] == 0)
got = "refused" if pruned[0] else "pruned", whole
sys.exit(verdict(("refused", [1]), got, got == ("refused", [1])))
