"""A side of UNION ALL must be computed after the calls of the sides before it."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE SEQUENCE s; SET app.tenant = 'old';
        CREATE FUNCTION enter(t text) RETURNS text LANGUAGE plpgsql AS
        'BEGIN PERFORM set_config(''app.tenant'', t, false); RETURN t; END'""")
    # The trigger is a later side with no volatile function of its own.
    later = "enter(current_setting('app.tenant'))" if os.environ.get("CONTROL") else "current_setting('app.tenant')"
    got = db.execute(f"SELECT enter('new'), nextval('s') UNION ALL SELECT {later}, nextval('s')").fetchall()
wanted = [("new", 1), ("new", 2)]
sys.exit(verdict(wanted, got, got == wanted))
