"""A write's WHERE function reads a setting that the same write changes for each row. Each row must pass all its calls
before the next begins, so only two jobs fit the budget."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

# The trigger is a function that reads no table.
READ = "PERFORM FROM jobs LIMIT 1;" if os.environ.get("CONTROL") else ""

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""
        CREATE TABLE jobs (id int PRIMARY KEY, cost int, spent int);
        INSERT INTO jobs SELECT n, 10 FROM generate_series(1, 5) n;
        CREATE FUNCTION fits(cost int) RETURNS bool LANGUAGE plpgsql AS $$
        BEGIN
            {READ}
            RETURN current_setting('app.spent')::int + cost <= 20;
        EXCEPTION WHEN undefined_object THEN RETURN false;
        END $$;
        SET app.spent = 0""")
    spend = "set_config('app.spent', (current_setting('app.spent')::int + cost)::text, false)::int"
    got = db.execute(f"UPDATE jobs SET spent = {spend} WHERE fits(cost)").rowcount
sys.exit(verdict(2, got, got == 2))
