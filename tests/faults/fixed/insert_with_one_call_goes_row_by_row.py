"""An insert calls a function once, in a subquery. Its rows must still be leased in batches."""

import os
import sys

import psycopg
from lib import cluster, owner_requests, verdict

with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the volatility, which is the default.
    volatility = "STABLE" if os.environ.get("CONTROL") else ""
    db.execute(f"""
        CREATE TABLE batches (id serial PRIMARY KEY); INSERT INTO batches DEFAULT VALUES;
        CREATE TABLE t (id int PRIMARY KEY, batch int);
        CREATE FUNCTION last_batch() RETURNS int {volatility} LANGUAGE sql AS 'SELECT max(id) FROM batches'""")
    before = sum(owner_requests(c, node) for node in c.running())
    db.execute("INSERT INTO t SELECT i, (SELECT last_batch()) FROM generate_series(1, 3000) i")
    requests = sum(owner_requests(c, node) for node in c.running()) - before
sys.exit(verdict("under 500 requests for 3,000 rows", requests, requests < 500))
