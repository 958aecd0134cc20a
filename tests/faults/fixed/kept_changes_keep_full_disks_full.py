"""On nearly full disks, emptying a published table must let writes resume: "Writers go first"."""

import os
import sys
import time

import psycopg
from disks import small_disks
from lib import verdict

CONTROL = bool(os.environ.get("CONTROL"))


def free(c):
    return [disk.f_bavail * disk.f_frsize >> 20 for disk in map(os.statvfs, map(c.disk, c.members))]


def load(db, table):
    """20 MB that do not compress."""
    try:
        with db.cursor().copy(f"COPY {table} (pad) FROM STDIN (FORMAT binary)") as copy:
            for _ in range(200):
                copy.write_row([os.urandom(100_000)])
    except psycopg.errors.DiskFull:
        return "53100"
    return "saved"


with small_disks("tmpfs", 256, range(1, 9)) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE old (id serial PRIMARY KEY, pad bytea); CREATE TABLE new (LIKE old INCLUDING DEFAULTS)")
    if not CONTROL:
        # It has no slot, so nobody could even read the changes.
        db.execute("CREATE PUBLICATION p FOR TABLE old")
    assert {load(db, "old") for _ in range(12)} == {"saved"}
    time.sleep(3)
    for node, mib in zip(c.members, free(c), strict=True):
        with open(f"{c.disk(node)}/ballast", "ab") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, mib - 20 << 20)
    time.sleep(2)
    assert load(db, "new") == "53100"
    db.execute("TRUNCATE old")
    end = time.monotonic() + 45
    while (got := load(db, "new")) != "saved" and time.monotonic() < end:
        time.sleep(3)
    print("MiB free:", free(c))
sys.exit(verdict("saved", got, got == "saved"))
