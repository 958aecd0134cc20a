"""A function changes a setting that nothing reads, beside a correlated subquery with an unrelated stable function."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
        CREATE FUNCTION visit(id int) RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN PERFORM set_config('app.last_visit', id::text, true); RETURN id; END $$;
        CREATE FUNCTION highest() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(id) FROM t'""")
    # The trigger is the stable function.
    bound = "2" if CONTROL else "highest()"
    later = f"SELECT count(*) FROM t u WHERE u.id >= t.id AND u.id <= {bound}"
    try:
        got = sorted(db.execute(f"SELECT visit(id), ({later}) FROM t"))
    except psycopg.errors.FeatureNotSupported as error:
        got = error.diag.message_primary
sys.exit(verdict([(1, 2), (2, 1)], got, got == [(1, 2), (2, 1)]))
