"""A volatile function in an `AFTER` trigger's `WHEN` runs before the row is written, so the trigger is skipped or late."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
TEST = "is_overdrawn(NEW.account)"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE TABLE entries (id int PRIMARY KEY, account int, amount int);
        CREATE TABLE alerts (entry int);
        CREATE FUNCTION is_overdrawn(wanted int) RETURNS bool LANGUAGE plpgsql AS $$
            BEGIN RETURN (SELECT sum(amount) < 0 FROM entries WHERE account = wanted); END $$;
        CREATE FUNCTION alert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF {TEST if CONTROL else "true"} THEN INSERT INTO alerts VALUES (NEW.id); END IF;
            RETURN NULL;
        END $$;
        CREATE TRIGGER alert AFTER INSERT ON entries FOR EACH ROW {"" if CONTROL else f"WHEN ({TEST})"}
            EXECUTE FUNCTION alert()""")
    for entry in [(1, 7, 50), (2, 7, -80), (3, 7, 100)]:
        db.execute("INSERT INTO entries VALUES (%s, %s, %s)", entry)
    got = db.execute("SELECT entry FROM alerts ORDER BY 1").fetchall()
sys.exit(verdict([(2,)], got, got == [(2,)]))
