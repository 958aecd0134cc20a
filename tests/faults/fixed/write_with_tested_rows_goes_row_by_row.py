"""A write tests its rows with a volatile function that only computes. They must still be leased in batches."""

import os
import sys

import psycopg
from lib import owner_requests, verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the volatility, which is the default.
    volatility = "IMMUTABLE" if os.environ.get("CONTROL") else ""
    db.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 3000), 0;
        CREATE FUNCTION is_odd(i int) RETURNS bool {volatility} LANGUAGE plpgsql AS $$
            DECLARE rest int := i % 2; BEGIN RETURN rest = 1; END $$""")
    before = owner_requests(c, 1)
    rows = db.execute("UPDATE t SET n = 1 WHERE is_odd(id)").rowcount
    requests = owner_requests(c, 1) - before
sys.exit(verdict("1,500 rows in under 500 requests", (rows, requests), rows == 1500 and requests < 500))
