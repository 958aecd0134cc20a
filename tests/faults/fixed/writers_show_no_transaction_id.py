"""`pg_stat_activity.backend_xid` is NULL for a transaction that has written, so a search for open writers finds none.

A reader of an outbox moves its cursor only while nobody is writing. It skips an event for good.
A refusal of that column with 0A000 would do too.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

WRITING = "state = 'idle in transaction'" if os.environ.get("CONTROL") else "backend_xid IS NOT NULL"
sent = []


def poll():
    if not reader.execute(
        f"SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND {WRITING}"
    ).fetchall():
        sent.extend(
            id for (id,) in reader.execute("SELECT id FROM outbox WHERE id > %s ORDER BY id", [max(sent, default=0)])
        )


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    reader, slow = psycopg.connect(c.url(1), autocommit=True), psycopg.connect(c.url(2))
    reader.execute("CREATE TABLE outbox (id int PRIMARY KEY)")
    slow.execute("INSERT INTO outbox VALUES (1)")
    reader.execute("INSERT INTO outbox VALUES (2)")
    try:
        poll()
        slow.commit()
        poll()
    except psycopg.errors.FeatureNotSupported:
        sent = "0A000"
sys.exit(verdict([1, 2], sent, sent in ([1, 2], "0A000")))
