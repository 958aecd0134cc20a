"""A WITH query has `lease_use` and a function of the user's. A stale token must fail it, even if no row is found."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the volatility, which is the default.
    volatility = "STABLE" if os.environ.get("CONTROL") else ""
    db.execute(f"""
        CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (7);
        CREATE TABLE t (id int PRIMARY KEY, author int);
        CREATE FUNCTION my_id() RETURNS int {volatility} LANGUAGE sql AS 'SELECT min(id) FROM users'""")
    token = db.execute("SELECT lease_acquire('t', 42, attach => false)").fetchone()[0]
    db.execute("SELECT lease_revoke('t', 42)")
    try:
        with db.transaction():
            updated = db.execute(f"""
                WITH held AS (SELECT lease_use('t', 42, {token}), my_id() AS me)
                UPDATE t SET author = me FROM held WHERE id = 42""")
            if updated.rowcount == 0:
                db.execute("INSERT INTO t VALUES (42, 7)")
        outcome = "committed"
    except psycopg.Error as error:
        outcome = error.sqlstate
    got = (outcome, db.execute("SELECT * FROM t").fetchall())
sys.exit(verdict(("55L01", []), got, got == ("55L01", [])))
