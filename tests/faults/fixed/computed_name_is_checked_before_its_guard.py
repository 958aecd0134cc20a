"""An ordinary role lists tables by their computed names, and leaves out the schemas that it may not use. The names are
looked up before that test, so the query fails. PostgreSQL answers it. In the control the role may use every schema."""

import os
import sys

import psycopg
from lib import cluster, verdict

NAME = "(schemaname || '.' || tablename)"
GUARD = "WHERE schemaname IN ('public', 'shut') AND has_schema_privilege(schemaname, 'USAGE')"
QUERIES = [
    f"SELECT tablename FROM pg_tables JOIN pg_class c ON c.oid = {NAME}::regclass {GUARD}",
    f"SELECT tablename FROM (SELECT *, pg_table_size{NAME} AS size FROM pg_tables) s {GUARD} ORDER BY size",
]

wrong = []
with cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute("CREATE TABLE t (n int); CREATE SCHEMA shut; CREATE TABLE shut.u (n int)")
    admin.execute("CREATE USER ann PASSWORD 'ann'")
    if os.environ.get("CONTROL") == "1":
        admin.execute("GRANT USAGE ON SCHEMA shut TO ann")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        for query in QUERIES:
            try:
                assert ("t",) in ann.execute(query).fetchall()
            except psycopg.errors.InsufficientPrivilege as error:
                wrong.append(f"{query}: {error}")
sys.exit(verdict("the tables of the schemas that it may use", "\n".join(wrong), not wrong))
