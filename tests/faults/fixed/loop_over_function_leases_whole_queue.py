"""A FOR loop that returns at its first job leases every job if its query calls a function, so other workers are told of none.

PostgreSQL 18 locks the ten rows that it has fetched, and gives the second worker job 11.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

LIMIT = "LIMIT 10" if os.environ.get("CONTROL") else ""

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
    first, second = psycopg.connect(c.url(1)), psycopg.connect(c.url(2))
    first.execute(f"""CREATE TABLE jobs (id int PRIMARY KEY, kg int, taken bool DEFAULT false);
        INSERT INTO jobs SELECT id, 100 FROM generate_series(1, 1000) id;
        CREATE FUNCTION is_open() RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM jobs)';
        CREATE FUNCTION claim(capacity int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE job jobs;
        BEGIN
            FOR job IN SELECT * FROM jobs WHERE NOT taken AND is_open() ORDER BY id {LIMIT} FOR UPDATE SKIP LOCKED LOOP
                CONTINUE WHEN job.kg > capacity;
                UPDATE jobs SET taken = true WHERE id = job.id;
                RETURN job.id;
            END LOOP;
            RETURN NULL;
        END $$""")
    first.commit()
    got = [worker.execute("SELECT claim(500)").fetchone()[0] for worker in (first, second)]
sys.exit(verdict("a job of its own for each worker", got, None not in got and got[0] != got[1]))
