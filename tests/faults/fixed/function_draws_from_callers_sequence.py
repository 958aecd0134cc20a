"""A function with its own `search_path` gets values of its caller's sequence, if that has the same name in another schema."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE SCHEMA shop; CREATE SCHEMA billing;
        CREATE SEQUENCE shop.ids; CREATE SEQUENCE billing.ids START 1000;
        CREATE FUNCTION billing.next_id() RETURNS bigint LANGUAGE plpgsql SET search_path = billing
            AS $$ BEGIN RETURN nextval('{"billing.ids" if CONTROL else "ids"}'); END $$""")
    db.execute("SET search_path = shop")
    got = db.execute("SELECT nextval('ids'), billing.next_id() FROM generate_series(1, 3)").fetchall()
expected = [(1, 1000), (2, 1001), (3, 1002)]
sys.exit(verdict(expected, got, got == expected))
