"""A subquery's column that nothing reads, or that CASE or FILTER guards, needs no USAGE for the rows left out.
The control grants USAGE."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

RIGHTS = "(SELECT schemaname, has_table_privilege(schemaname || '.' || tablename, 'SELECT') may FROM pg_tables) q"
OUTPUTS = [
    "count(*) > 0",
    "bool_and(may) FILTER (WHERE schemaname = 'public')",
    "bool_or(CASE WHEN schemaname = 'public' THEN may END)",
]

got = []
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute("CREATE SCHEMA shut; CREATE TABLE shut.t (n int); CREATE USER ann PASSWORD 'ann'")
    admin.execute("CREATE TABLE own (n int); GRANT SELECT ON own TO ann")
    if os.environ.get("CONTROL") == "1":
        admin.execute("GRANT USAGE ON SCHEMA shut TO ann")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        for output in OUTPUTS:
            try:
                got.append(ann.execute(f"SELECT {output} FROM {RIGHTS}").fetchall()[0][0])
            except psycopg.Error as error:
                got.append(error.sqlstate)
sys.exit(verdict([True] * 3, got, got == [True] * 3))
