"""`FOR UPDATE SKIP LOCKED` with a limit passes over rows that its own transaction has updated, if another table refers to theirs.

Nobody else is connected, so no row is locked by another.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE TABLE jobs (id int PRIMARY KEY, state text);
        CREATE TABLE attempts (id int PRIMARY KEY, job int {"" if CONTROL else "REFERENCES jobs"});
        INSERT INTO jobs VALUES (1, 'scheduled'), (2, 'scheduled')""")
    with db.transaction():
        db.execute("UPDATE jobs SET state = 'ready' WHERE state = 'scheduled'")
        got = db.execute(
            "SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
        ).fetchall()
sys.exit(verdict([(1,)], got, got == [(1,)]))
