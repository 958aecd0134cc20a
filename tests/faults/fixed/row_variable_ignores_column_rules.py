"""Fields of `NEW` and `%ROWTYPE`, and `%TYPE` variables, lose their column's time precision. Fields also lose its domain."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
TIME = "'2027-01-01 00:00:01'" if CONTROL else "'2027-01-01 00:00:00.6'"
AMOUNT = "(-5)::positive" if CONTROL else "-5"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TABLE events (id int PRIMARY KEY, at timestamp(0), label text, amount positive);
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF NEW.at IS NULL THEN NEW.at := {TIME}; END IF;
            NEW.label := NEW.at::text;
            RETURN NEW;
        END $$;
        CREATE TRIGGER stamp BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION stamp();
        CREATE FUNCTION add_and_find() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE moment events.at%TYPE := {TIME}; BEGIN
            INSERT INTO events (id, at) VALUES (2, moment);
            RETURN (SELECT count(*) FROM events WHERE id = 2 AND at = moment);
        END $$;
        CREATE FUNCTION is_valid() RETURNS bool LANGUAGE plpgsql AS $$ DECLARE event events%ROWTYPE; BEGIN
            event.amount := {AMOUNT};
            RETURN true;
        EXCEPTION WHEN check_violation THEN RETURN false;
        END $$""")
    got = {
        "NEW": db.execute("INSERT INTO events VALUES (1) RETURNING label").fetchone()[0],
        "%TYPE": db.execute("SELECT add_and_find()").fetchone()[0],
        "%ROWTYPE": db.execute("SELECT is_valid()").fetchone()[0],
    }
expected = {"NEW": "2027-01-01 00:00:01", "%TYPE": 1, "%ROWTYPE": False}
sys.exit(verdict(expected, got, got == expected))
