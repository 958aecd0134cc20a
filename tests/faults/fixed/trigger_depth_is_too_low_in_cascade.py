"""`pg_trigger_depth()` does not count a foreign key's action, so a trigger for direct writes also fires for cascades."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE lines (id int PRIMARY KEY, order_id int {"" if CONTROL else "REFERENCES orders ON DELETE CASCADE"});
        CREATE TABLE removed_by_hand (id int);
        INSERT INTO orders VALUES (1), (2);
        INSERT INTO lines VALUES (10, 1), (20, 2);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO removed_by_hand VALUES (OLD.id); RETURN OLD; END $$;
        CREATE TRIGGER note AFTER DELETE ON lines FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION note()""")
    if CONTROL:
        db.execute("""CREATE FUNCTION cascade() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN DELETE FROM lines WHERE order_id = OLD.id; RETURN OLD; END $$;
            CREATE TRIGGER cascade AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION cascade()""")
    db.execute("DELETE FROM lines WHERE id = 20")
    db.execute("DELETE FROM orders WHERE id = 1")
    got = db.execute("SELECT id FROM removed_by_hand ORDER BY id").fetchall()
sys.exit(verdict([(20,)], got, got == [(20,)]))
