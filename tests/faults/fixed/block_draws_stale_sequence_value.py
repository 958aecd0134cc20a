"""A later statement of a `DO` block gets a sequence value that an earlier one took ahead, and so one below another client's."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
EARLIER = "nextval('tickets')" if CONTROL else "CASE WHEN g = 1 THEN nextval('tickets') END"

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
    ThreadPoolExecutor(1) as pool,
):
    db.execute("CREATE SEQUENCE tickets; CREATE TABLE drawn (n bigint)")
    other.execute("SELECT pg_advisory_lock(1)")
    block = pool.submit(
        db.execute,
        f"""DO $$ BEGIN
            PERFORM {EARLIER} FROM generate_series(1, 10) g;
            PERFORM pg_advisory_xact_lock(1);
            INSERT INTO drawn VALUES (nextval('tickets'));
        END $$""",
    )
    while not (block.done() or other.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()):
        time.sleep(0.05)
    first = other.execute("SELECT nextval('tickets')").fetchone()[0]
    other.execute("SELECT pg_advisory_unlock(1)")
    block.result()
    second = db.execute("SELECT n FROM drawn").fetchone()[0]
sys.exit(verdict(f"more than {first}, which was drawn under the same lock before", second, second > first))
