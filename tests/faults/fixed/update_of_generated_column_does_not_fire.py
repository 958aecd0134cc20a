"""A trigger on `UPDATE OF` a generated column is skipped if a `BEFORE` trigger or a cascade changes that column's input."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE teams (id int PRIMARY KEY);
        CREATE TABLE pages (id int PRIMARY KEY, team int REFERENCES teams ON UPDATE CASCADE, title text, slug text,
            path text GENERATED ALWAYS AS (team::text || '/' || slug) STORED);
        CREATE TABLE outbox (n serial, path text);
        CREATE FUNCTION slug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.slug := lower(NEW.title); RETURN NEW; END $$;
        CREATE FUNCTION moved() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO outbox (path) VALUES (NEW.path); RETURN NULL; END $$;
        CREATE TRIGGER slug BEFORE UPDATE ON pages FOR EACH ROW EXECUTE FUNCTION slug();
        CREATE TRIGGER moved AFTER UPDATE OF path ON pages FOR EACH ROW EXECUTE FUNCTION moved();
        INSERT INTO teams VALUES (1), (3);
        INSERT INTO pages VALUES (1, 1, 'Old', 'old')""")
    if CONTROL:
        db.execute("UPDATE pages SET title = 'New', slug = 'new'; UPDATE teams SET id = 2 WHERE id = 3")
        db.execute("UPDATE pages SET team = 2")
    else:
        db.execute("UPDATE pages SET title = 'New'")
        db.execute("UPDATE teams SET id = 2 WHERE id = 1")
    print("the page's path:", db.execute("SELECT path FROM pages").fetchone()[0])
    got = [path for (path,) in db.execute("SELECT path FROM outbox ORDER BY n")]
expected = ["1/new", "2/new"]
sys.exit(verdict(expected, got, got == expected))
