"""A `BEFORE TRUNCATE` trigger fires before its table is leased, so it archives none of the rows that commit meanwhile.

Those are then in neither table. The control locks the table first.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
TRUNCATE = "BEGIN; LOCK TABLE events; TRUNCATE events; COMMIT" if CONTROL else "TRUNCATE events"

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
    ThreadPoolExecutor(1) as pool,
):
    db.execute("""CREATE TABLE events (id int PRIMARY KEY);
        CREATE TABLE archive (id int PRIMARY KEY);
        INSERT INTO events VALUES (1);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO archive SELECT * FROM events; RETURN NULL; END $$;
        CREATE TRIGGER keep BEFORE TRUNCATE ON events EXECUTE FUNCTION keep()""")
    other.execute("BEGIN; INSERT INTO events VALUES (2)")
    truncation = pool.submit(db.execute, TRUNCATE)
    time.sleep(2)
    other.execute("COMMIT")
    try:
        truncation.result()
    except psycopg.Error as error:
        print("refused:", error.sqlstate)
    got = other.execute("SELECT id FROM archive UNION SELECT id FROM events ORDER BY id").fetchall()
sys.exit(verdict("rows 1 and 2, each in one of the tables", got, got == [(1,), (2,)]))
