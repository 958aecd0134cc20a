"""A cancelled call that makes a slot must leave none, and one that drops a slot must not keep it from others."""

import os
import sys
import time

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
CREATE = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"
DROP = "SELECT pg_drop_replication_slot('s')"


def state(db, sql):
    try:
        db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def cancelled(db, sql, delay):
    """Whether the cancel came in time. The control cancels only after the answer."""
    db.pgconn.send_query(sql.encode())
    if CONTROL:
        result = db.pgconn.get_result()
    time.sleep(delay)
    db.cancel()
    if not CONTROL:
        result = db.pgconn.get_result()
    while db.pgconn.get_result():
        pass
    time.sleep(0.05)
    return result.error_field(ord("C")) == b"57014"


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as other:
    other.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    got = []
    for sql, bad, what in (
        (CREATE, None, "a cancelled create left its slot"),
        (DROP, "55006", "a cancelled drop holds it"),
    ):
        delay, cancels = 0.002, 0
        for _ in range(60):
            if sql == DROP:
                state(other, CREATE)
            with psycopg.connect(c.url(2), autocommit=True) as db:
                was_cancelled = cancelled(db, sql, delay)
                cancels += was_cancelled
                # The node clears up just after its answer.
                end = time.monotonic() + 10
                while was_cancelled and sql == CREATE and time.monotonic() < end:
                    if not other.execute("SELECT FROM pg_replication_slots").fetchall():
                        break
                if state(other, DROP) == bad and was_cancelled:
                    got.append(what)
                    break
            # It homes in on the call's second half.
            delay *= 1.15 if was_cancelled else 0.6
        print(f"{cancels} cancels came in time for {sql}")
        assert cancels or CONTROL
sys.exit(verdict([], got, not got))
