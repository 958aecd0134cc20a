"""With a pool of one connection, a process holds a lease of 0.5 s and waits for another row. It should keep the first.
CONTROL=1 gives the pool a second connection."""

import contextlib
import os
import queue
import sys
from pathlib import Path

import lib
import psycopg
from lib import cluster, verdict

sys.path.insert(0, str(Path(os.environ.get("PROJECT") or Path(lib.__file__).parents[3]) / "clients/python"))
from leasegrid import Lease

pool = queue.Queue()


@contextlib.contextmanager
def borrow():
    connection = pool.get()
    try:
        yield connection
    finally:
        pool.put(connection)


with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    for _ in range(2 if os.environ.get("CONTROL") else 1):
        pool.put(psycopg.connect(c.url(2), autocommit=True))
    with Lease(borrow, "t", 1, ttl=0.5) as held, db.transaction():
        db.execute("SELECT FROM t WHERE id = 2 FOR UPDATE")
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            Lease(borrow, "t", 2, wait=4)
        got = "lost" if held.lost.is_set() else "kept"
sys.exit(verdict("kept", got, got == "kept"))
