"""A view hides rows until their time has come, by `clock_timestamp()`. A reader's cast runs before that test, so its
query fails, and the error prints a hidden value. The control uses `now()`."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CLOCK = "now()" if os.environ.get("CONTROL") == "1" else "clock_timestamp()"

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute(f"""
        CREATE TABLE notes (id int PRIMARY KEY, opens timestamptz, body text);
        INSERT INTO notes VALUES (1, '2000-01-01', '7'), (2, '2999-01-01', 'secret');
        CREATE VIEW published AS SELECT * FROM notes WHERE opens <= {CLOCK};
        CREATE USER ann PASSWORD 'ann'; GRANT SELECT ON published TO ann""")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        assert ann.execute("SELECT id FROM published").fetchall() == [(1,)]
        try:
            got = ann.execute("SELECT id FROM published WHERE body::int = 7").fetchall()
        except psycopg.DataError as error:
            got = error
sys.exit(verdict([(1,)], got, got == [(1,)]))
