"""The triggers of a lone `TRUNCATE` run at READ COMMITTED, whatever the session's level, and so overwrite another's update.

The trigger reads a counter, and saves it one higher. Another client adds 100 in between.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
STATEMENT = "BEGIN; TRUNCATE staging; COMMIT" if CONTROL else "TRUNCATE staging"


def attempt(run):
    try:
        run()
    except psycopg.Error as error:
        print("refused:", error.sqlstate)
        return 0
    return 1


with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
    ThreadPoolExecutor(1) as pool,
):
    db.execute("""CREATE TABLE staging (id int PRIMARY KEY);
        CREATE TABLE counters (id int PRIMARY KEY, n int);
        INSERT INTO counters VALUES (1, 0);
        CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE seen int; BEGIN
            SELECT n INTO seen FROM counters WHERE id = 1;
            PERFORM pg_sleep(4);
            UPDATE counters SET n = seen + 1 WHERE id = 1;
            RETURN NULL;
        END $$;
        CREATE TRIGGER count_it AFTER TRUNCATE ON staging EXECUTE FUNCTION count_it()""")
    for own in db, other:
        own.execute("SET default_transaction_isolation = 'serializable'")
    truncation = pool.submit(db.execute, STATEMENT)
    time.sleep(2)
    expected = 100 * attempt(lambda: other.execute("UPDATE counters SET n = n + 100 WHERE id = 1"))
    expected += attempt(truncation.result)
    db.execute("ROLLBACK")
    got = other.execute("SELECT n FROM counters").fetchone()[0]
sys.exit(verdict(expected, got, got == expected))
