"""A trigger makes a table for each new row, with a foreign key to the table that fired it."""

import os
import sys

import psycopg
from lib import cluster, verdict

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the foreign key.
    key = "" if os.environ.get("CONTROL") else "REFERENCES tenants"
    db.execute(f"""
        CREATE TABLE tenants (id int PRIMARY KEY);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            EXECUTE format('CREATE TABLE events_%s (tenant int {key})', NEW.id); RETURN NEW; END $$;
        CREATE TRIGGER f BEFORE INSERT ON tenants FOR EACH ROW EXECUTE FUNCTION f()""")
    try:
        with db.cursor().copy("COPY tenants FROM STDIN") as copy:
            copy.write("1\n2\n")
        got = db.execute("SELECT count(*) FROM tenants").fetchall()
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
sys.exit(verdict([(2,)], got, got == [(2,)]))
