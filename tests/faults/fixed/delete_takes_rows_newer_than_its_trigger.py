"""A `DELETE` takes its snapshot after its `BEFORE STATEMENT` trigger, so it removes a row that the trigger could not archive.

The trigger waits for a lock after its copy, as a large copy would take time. The control inserts before the `DELETE`.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
INSERT = "INSERT INTO events VALUES (2, true)"

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
    ThreadPoolExecutor(1) as pool,
):
    db.execute("""CREATE TABLE events (id int PRIMARY KEY, is_done bool);
        CREATE TABLE archive (id int PRIMARY KEY);
        INSERT INTO events VALUES (1, true);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO archive SELECT id FROM events WHERE is_done ON CONFLICT DO NOTHING;
            PERFORM pg_advisory_xact_lock(1);
            RETURN NULL;
        END $$;
        CREATE TRIGGER keep BEFORE DELETE ON events FOR EACH STATEMENT EXECUTE FUNCTION keep()""")
    if CONTROL:
        other.execute(INSERT)
    other.execute("SELECT pg_advisory_lock(1)")
    deletion = pool.submit(db.execute, "DELETE FROM events WHERE is_done")
    while not (deletion.done() or other.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()):
        time.sleep(0.05)
    if not CONTROL:
        other.execute(INSERT)
    other.execute("SELECT pg_advisory_unlock(1)")
    try:
        deletion.result()
    except psycopg.Error as error:
        print("refused:", error.sqlstate)
    got = other.execute("SELECT id FROM archive UNION SELECT id FROM events ORDER BY id").fetchall()
sys.exit(verdict("rows 1 and 2, each in one of the tables", got, got == [(1,), (2,)]))
