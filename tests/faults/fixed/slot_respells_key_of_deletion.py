"""A deletion must name its row by the key that the insert had. Readers such as Debezium match keys by their
text or bytes.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster
from slots import changes

CONTROL = bool(os.environ.get("CONTROL"))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("CREATE TABLE prices (id numeric PRIMARY KEY); CREATE TABLE terms (id interval PRIMARY KEY)")
    db.execute("CREATE PUBLICATION p FOR ALL TABLES")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    price, term = ("1.5", "15 days") if CONTROL else ("1.50", "45 days")
    db.execute(f"INSERT INTO prices VALUES ({price}); INSERT INTO terms VALUES ('{term}')")
    db.execute("DELETE FROM prices; DELETE FROM terms")
    sent = changes(c.url(1), db)
    inserted, deleted = ([row["id"] for operation, _, row in sent if operation == wanted] for wanted in "ID")
sys.exit(verdict(f"deletions of {inserted}", deleted, len(inserted) == 2 and inserted == deleted))
