"""Once a call that makes a slot has failed with 57014, the slot must be gone. CONTROL=1 waits before it looks."""

import os
import sys
import time

import psycopg
from lib import verdict
from shared import shared_cluster

CREATE = b"SELECT pg_create_logical_replication_slot('s', 'pgoutput')"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as other:
    other.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    delay, cancels, left = 0.002, 0, []
    for _ in range(100):
        with psycopg.connect(c.url(2), autocommit=True) as db:
            db.pgconn.send_query(CREATE)
            time.sleep(delay)
            db.cancel()
            was_cancelled = db.pgconn.get_result().error_field(ord("C")) == b"57014"
            while db.pgconn.get_result():
                pass
            cancels += was_cancelled
            if os.environ.get("CONTROL"):
                time.sleep(0.3)
            if not was_cancelled:
                other.execute("SELECT pg_drop_replication_slot('s')")
            elif left := other.execute("SELECT slot_name FROM pg_replication_slots").fetchall():
                break
        # It homes in on the call's second half.
        delay *= 1.15 if was_cancelled else 0.6
    assert cancels
sys.exit(verdict("no slot", f"{left}, after {cancels} cancels", not left))
