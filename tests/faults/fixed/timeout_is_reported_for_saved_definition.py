"""A lone SELECT calls a function that drops a table, and returns 12 MB to a client that is slow to read. The drop is
committed, and the statement then fails with 57014, which says that nothing was done.

With CONTROL=1 the function also inserts a row, and no timeout fails the statement after its commit."""

import os
import sys
import time

import psycopg
from lib import verdict
from shared import shared_cluster

ALSO = "INSERT INTO log VALUES (1);" if os.environ.get("CONTROL") == "1" else ""
SCHEMA = f"""
CREATE TABLE events (id int PRIMARY KEY);
INSERT INTO events SELECT generate_series(1, 300);
CREATE TABLE old_events (id int PRIMARY KEY);
CREATE TABLE log (id int);
CREATE FUNCTION tidy() RETURNS int LANGUAGE plpgsql AS 'BEGIN {ALSO} DROP TABLE old_events; RETURN 1; END'
"""

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    db.execute(SCHEMA)
    db.execute("SET statement_timeout = '3s'")
    db.pgconn.send_query(b"SELECT (SELECT tidy()), repeat('x', 40000) FROM generate_series(1, 300)")
    db.pgconn.flush()
    time.sleep(4)
    results = list(iter(db.pgconn.get_result, None))
    code = (results[-1].error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"success").decode()
    [is_there] = db.execute("SELECT to_regclass('old_events') IS NOT NULL").fetchone()
got = code, "table is there" if is_there else "table is gone"
sys.exit(verdict("success and the table gone, or 57014 and the table there", got, (code == "57014") == is_there))
