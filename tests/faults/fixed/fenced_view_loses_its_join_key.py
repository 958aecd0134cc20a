"""A view pairs each tenant's users and contacts, and its reader matches them by `lower(..)`. That equality is no longer
a key of the join, so the time is quadratic. The control writes the view out as a subquery."""

import os
import sys
from contextlib import suppress

import psycopg
from lib import cluster, verdict

PAIRS = "SELECT email, address FROM users JOIN contacts USING (tenant)"
SOURCE = f"({PAIRS}) s" if os.environ.get("CONTROL") == "1" else "pairs"

with cluster("--memory-mib 1024 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""
        CREATE TABLE users (id int PRIMARY KEY, tenant int, email text);
        CREATE TABLE contacts (id int PRIMARY KEY, tenant int, address text); CREATE VIEW pairs AS {PAIRS}""")
    db.execute("INSERT INTO users SELECT g, g % 3, 'e' || g FROM generate_series(1, 100000) g")
    db.execute("INSERT INTO contacts SELECT id, tenant, upper(email) FROM users")
    db.execute("ANALYZE; SET statement_timeout = '15s'")
    try:
        got = db.execute(f"SELECT count(*) FROM {SOURCE} WHERE email = lower(address)").fetchall()
    except psycopg.errors.QueryCanceled as error:
        got = error
    # A row that the view shows must still fail the query, on either side of the key.
    db.execute("TRUNCATE users, contacts; SET leasegrid.workers = 2")
    db.execute(
        "INSERT INTO users VALUES (1, 1, '7'), (2, 2, 'x'); INSERT INTO contacts VALUES (1, 1, '7'), (3, 3, 'y')"
    )
    count = f"SELECT count(*) FROM {SOURCE} WHERE email::int = address::int"
    assert SOURCE != "pairs" or db.execute(count).fetchall() == [(1,)]
    for table, tenant in ("contacts", 2), ("users", 3):
        with suppress(psycopg.errors.InvalidTextRepresentation):
            db.execute(f"INSERT INTO {table} VALUES (4, {tenant}, '8'); {count}")
            got = f"no error for the partner of a row of {table}"
sys.exit(verdict([(100000,)], got, got == [(100000,)]))
