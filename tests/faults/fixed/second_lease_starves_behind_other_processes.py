"""Three other clients take turns on a row, 0.3 s each. A process that holds an unrelated lease asks the library for
that row. Waiters are served in order of arrival, so it must get it."""

import contextlib
import os
import sys
import threading
import time
from pathlib import Path

import lib
import psycopg
from lib import verdict
from shared import shared_cluster

sys.path.insert(0, str(Path(os.environ.get("PROJECT") or Path(lib.__file__).parents[3]) / "clients/python"))
from leasegrid import Lease

done = threading.Event()


def take_turns(had_a_turn):
    with psycopg.connect(c.url(3), autocommit=True) as own:
        while not done.is_set():
            with own.transaction():
                own.execute("SELECT FROM t WHERE id = 1 FOR UPDATE")
                had_a_turn.set()
                time.sleep(0.3)


def borrow():
    return psycopg.connect(c.url(2))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, contextlib.ExitStack() as stack:
    with psycopg.connect(c.url(1), autocommit=True) as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    for _ in range(3):
        had_a_turn = threading.Event()
        other = threading.Thread(target=take_turns, args=(had_a_turn,))
        other.start()
        stack.callback(other.join)
        stack.callback(done.set)
        assert had_a_turn.wait(60)
    # The trigger is this other lease. There is no pool, so connections are not short.
    if not os.environ.get("CONTROL"):
        stack.enter_context(Lease(borrow, "t", 2, ttl=600, wait=60))
    try:
        with Lease(borrow, "t", 1, ttl=600, wait=60):
            got = "acquired"
    except psycopg.errors.LockNotAvailable:
        got = "55P03 after 60 s"
sys.exit(verdict("acquired", got, got == "acquired"))
