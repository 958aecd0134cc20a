"""A view shows each role its own rows, by a subquery that looks up the row's owner. A reader's cast runs before that
test, so its query fails, and the error prints another's value. The control writes the same test with `IN`."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

TEST = "IN" if os.environ.get("CONTROL") == "1" else "="

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute(f"""
        CREATE TABLE projects (id int PRIMARY KEY, owner text); INSERT INTO projects VALUES (1, 'ann'), (2, 'bob');
        CREATE TABLE notes (id int PRIMARY KEY, project int, body text);
        INSERT INTO notes VALUES (1, 1, '7'), (2, 2, 'secret');
        CREATE VIEW mine AS SELECT * FROM notes
            WHERE current_user {TEST} (SELECT owner FROM projects p WHERE p.id = project);
        CREATE USER ann PASSWORD 'ann'; GRANT SELECT ON mine TO ann""")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        assert ann.execute("SELECT id FROM mine").fetchall() == [(1,)]
        try:
            got = ann.execute("SELECT id FROM mine WHERE body::int = 7").fetchall()
        except psycopg.DataError as error:
            got = error
sys.exit(verdict([(1,)], got, got == [(1,)]))
