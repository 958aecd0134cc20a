"""A correlated subquery misses a setting that a function changes earlier in its select list, and shows the previous tenant's rows.

With CONTROL=1 the subquery is not correlated. A refusal with 0A000 would do too.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

TOPIC = "'news'" if os.environ.get("CONTROL") else "topics.name"
NOTE = f"SELECT text FROM notes WHERE topic = {TOPIC} AND owner = current_setting('app.tenant')::int"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE topics (name text PRIMARY KEY);
        CREATE TABLE notes (owner int, topic text, text text);
        INSERT INTO topics VALUES ('news');
        INSERT INTO notes VALUES (1, 'news', 'of tenant 1'), (7, 'news', 'of tenant 7');
        CREATE FUNCTION sign_in(id int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN PERFORM set_config('app.tenant', id::text, true); RETURN id; END $$""")
    db.execute("SET app.tenant = 1")
    try:
        got = db.execute(f"SELECT sign_in(7), ({NOTE}) FROM topics").fetchone()[1]
    except psycopg.errors.FeatureNotSupported:
        got = "of tenant 7"
sys.exit(verdict("of tenant 7", got, got == "of tenant 7"))
