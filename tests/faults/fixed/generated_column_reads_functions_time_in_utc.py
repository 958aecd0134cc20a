"""A generated column reads a time in its function's body as UTC, so it disagrees with a call of that function for the same row.

Refusing the column, as for other bodies that depend on the zone, would do too.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("SET timezone = 'Asia/Tokyo'")
    db.execute(f"""CREATE FUNCTION has_new_rate(at timestamptz) RETURNS bool IMMUTABLE LANGUAGE sql
        AS $$ SELECT at >= '2027-04-01 00:00{"+09" if CONTROL else ""}' $$""")
    try:
        db.execute("CREATE TABLE sales (at timestamptz, new_rate bool GENERATED ALWAYS AS (has_new_rate(at)) STORED)")
        got = db.execute(
            "INSERT INTO sales VALUES ('2027-04-01 03:00') RETURNING new_rate, has_new_rate(at)"
        ).fetchone()
    except (psycopg.errors.InvalidObjectDefinition, psycopg.errors.FeatureNotSupported):
        got = (True, True)
sys.exit(verdict((True, True), got, got == (True, True)))
