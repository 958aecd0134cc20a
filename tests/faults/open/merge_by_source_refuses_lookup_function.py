"""A MERGE syncs a table. Its source calls a function of default volatility that reads the target."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE TABLE stock (id int PRIMARY KEY, price int); INSERT INTO stock VALUES (1, 10), (2, 20), (3, 30);
        CREATE TABLE feed (id int PRIMARY KEY); INSERT INTO feed VALUES (2), (3);
        CREATE FUNCTION new_price(wanted int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT price + 1 FROM stock WHERE id = wanted); END'""")
    # The trigger is this clause.
    sweep = "" if CONTROL else "WHEN NOT MATCHED BY SOURCE THEN DELETE"
    try:
        db.execute(f"""
            MERGE INTO stock USING (SELECT id, new_price(id) AS price FROM feed) s ON s.id = stock.id
            WHEN MATCHED THEN UPDATE SET price = s.price {sweep}""")
        got = [price for (price,) in db.execute("SELECT price FROM stock WHERE id > 1 ORDER BY id")]
    except psycopg.errors.FeatureNotSupported as error:
        got = error.diag.message_primary
sys.exit(verdict([21, 31], got, got == [21, 31]))
