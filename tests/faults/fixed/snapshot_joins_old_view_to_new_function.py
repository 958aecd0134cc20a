"""One migration moves a factor from a view into a function. No snapshot may apply it twice."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

VIEW = "CREATE OR REPLACE VIEW prices AS SELECT id, n * {} AS n FROM items"
FUNCTION = (
    "CREATE OR REPLACE FUNCTION cents(i int) RETURNS int LANGUAGE sql AS 'SELECT n * {} FROM prices WHERE id = i'"
)

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
    psycopg.connect(c.url(2), autocommit=True) as app,
):
    db.execute("CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items VALUES (1, 5)")
    db.execute("CREATE TABLE bills (cents int)")
    db.execute(f"{VIEW.format(100)}; {FUNCTION.format(1)}")
    # The trigger is the level.
    level = "READ COMMITTED" if os.environ.get("CONTROL") else "REPEATABLE READ"
    app.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT FROM bills")
    db.execute(f"BEGIN; {VIEW.format(1)}; {FUNCTION.format(100)}; COMMIT")
    try:
        got = app.execute("SELECT cents(1)").fetchall()
        app.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        got = "40001"
sys.exit(verdict("[(500,)], or 40001", got, got in ([(500,)], "40001")))
