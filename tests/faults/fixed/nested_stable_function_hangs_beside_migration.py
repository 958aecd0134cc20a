"""A recursive `STABLE` function reads a table that was altered after its statement began. Each level then tries ten times.

The category is eight levels deep. An answer or 72000 would do, within 40 s.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
ALTERED = "unrelated" if CONTROL else "rates"

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
    ThreadPoolExecutor(1) as pool,
):
    db.execute("""CREATE TABLE categories (id int PRIMARY KEY, parent int);
        CREATE TABLE rates (category int PRIMARY KEY, rate int);
        CREATE TABLE unrelated (id int PRIMARY KEY);
        INSERT INTO categories SELECT g, nullif(g - 1, 0) FROM generate_series(1, 8) g;
        INSERT INTO rates VALUES (1, 7);
        CREATE FUNCTION rate_of(wanted int) RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE above int; BEGIN
            SELECT parent INTO above FROM categories WHERE id = wanted;
            IF above IS NOT NULL THEN RETURN rate_of(above); END IF;
            RETURN (SELECT rate FROM rates WHERE category = wanted);
        END $$""")
    db.execute("SET statement_timeout = '40s'")
    # The sleep stands for a report's earlier rows.
    report = pool.submit(db.execute, "SELECT pg_sleep(4), rate_of(id) FROM categories WHERE id + 0 = 8")
    time.sleep(1)
    other.execute(f"ALTER TABLE {ALTERED} ADD note text")
    try:
        got = report.result().fetchone()[1]
    except psycopg.Error as error:
        got = error.sqlstate
sys.exit(verdict("7, or 72000", got, got in (7, "72000")))
