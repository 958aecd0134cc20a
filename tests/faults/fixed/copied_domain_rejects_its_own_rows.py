"""`CREATE TABLE AS` over an outer join keeps a domain that rejects NULL. Then the same query cannot fill the table
again, and the domain cannot get a check that all its values obey. PostgreSQL allows both. In the control every row has
a match."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

LAST = 1 if os.environ.get("CONTROL") == "1" else 2
QUERY = "SELECT id, cost FROM items LEFT JOIN prices USING (id)"

wrong = []
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""
        CREATE DOMAIN price AS int NOT NULL;
        CREATE TABLE prices (id int PRIMARY KEY, cost price); INSERT INTO prices VALUES (1, 5);
        CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, {LAST})""")
    db.execute(f"CREATE TABLE report AS {QUERY}")
    for statement in f"TRUNCATE report; INSERT INTO report {QUERY}", "ALTER DOMAIN price ADD CHECK (VALUE > 0)":
        try:
            db.execute(statement)
        except psycopg.IntegrityError as error:
            wrong.append(f"{statement}: {error}")
sys.exit(verdict("both statements succeed", "\n".join(wrong), not wrong))
