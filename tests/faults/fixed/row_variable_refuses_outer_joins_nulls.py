"""A loop reads an outer join into a row variable. Its NULLs are of the field's domain already, so they pass."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is that a column's name differs from the field's.
    name = "id" if os.environ.get("CONTROL") else "wanted"
    db.execute(f"""
        CREATE DOMAIN label AS text NOT NULL; CREATE TABLE t (id int PRIMARY KEY, s label);
        INSERT INTO t VALUES (1, 'a');
        CREATE FUNCTION missing() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r t; n int := 0; BEGIN
            FOR r IN SELECT i AS {name}, s FROM generate_series(1, 2) i LEFT JOIN t ON id = i LOOP
                n := n + (r.s IS NULL)::int;
            END LOOP;
            RETURN n;
        END $$""")
    try:
        got = db.execute("SELECT missing()").fetchall()
    except psycopg.Error as error:
        got = f"{error.sqlstate}: {error.diag.message_primary}"
sys.exit(verdict([(1,)], got, got == [(1,)]))
