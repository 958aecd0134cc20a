"""The `BEFORE` trigger of a cascade does not see the cascade's earlier rows, so none of them is the last of its group."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE albums (id int PRIMARY KEY, is_empty bool);
        CREATE TABLE photos (id int PRIMARY KEY, owner int REFERENCES users ON DELETE CASCADE, album int);
        INSERT INTO users VALUES (1);
        INSERT INTO albums VALUES (7, false);
        INSERT INTO photos VALUES (1, 1, 7), (2, 1, 7), (3, 1, 7);
        CREATE FUNCTION mark_empty() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF NOT EXISTS (SELECT FROM photos WHERE album = OLD.album AND id <> OLD.id) THEN
                UPDATE albums SET is_empty = true WHERE id = OLD.album;
            END IF;
            RETURN OLD;
        END $$;
        CREATE TRIGGER mark_empty BEFORE DELETE ON photos FOR EACH ROW EXECUTE FUNCTION mark_empty()""")
    db.execute("DELETE FROM photos WHERE owner = 1" if CONTROL else "DELETE FROM users WHERE id = 1")
    got = db.execute("SELECT is_empty, (SELECT count(*) FROM photos) FROM albums").fetchone()
sys.exit(verdict((True, 0), got, got == (True, 0)))
