"""A pipeline's deletes run as a batch, and again one by one if one fails. So a cascade's trigger takes its session lock twice.

The client unlocks once, as it would in PostgreSQL, and the lock stays held.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as other,
):
    db.execute("""CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE files (id int PRIMARY KEY, project int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE invoices (id int PRIMARY KEY, project int REFERENCES projects);
        INSERT INTO projects VALUES (1), (2), (3);
        INSERT INTO files VALUES (1, 1);
        INSERT INTO invoices VALUES (1, 2);
        CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_lock(7); RETURN NULL; END $$;
        CREATE TRIGGER hold AFTER DELETE ON files FOR EACH ROW EXECUTE FUNCTION hold()""")
    try:
        db.cursor().executemany("DELETE FROM projects WHERE id = %s", [(1,), (3 if CONTROL else 2,)])
    except psycopg.errors.ForeignKeyViolation:
        print("the second delete failed")
    db.execute("SELECT pg_advisory_unlock(7)")
    got = other.execute("SELECT pg_try_advisory_lock(7)").fetchone()[0]
sys.exit(verdict("another session gets the lock", got, got))
