"""The copy of a reader's condition that goes beneath a view's guard still fails, if its error is of class 0A, 23 or 54.
So `encode` prints any hidden value, and a cast to a domain fails on a hidden row. The control materializes the view."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

WITH = "WITH mine AS MATERIALIZED (TABLE mine)" if os.environ.get("CONTROL") == "1" else ""
GUARDS = ["JOIN projects p ON p.id = project", "WHERE project IN (SELECT id FROM projects)"]
TESTS = ["encode('a', body) = '61'", "body::short = 'hex'"]

wrong = []
with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as admin:
    admin.execute("""
        CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects VALUES (1), (3);
        CREATE TABLE notes (n int PRIMARY KEY, project int, body text);
        INSERT INTO notes VALUES (1, 1, 'hex'), (2, 2, 'a secret');
        CREATE DOMAIN short AS text CHECK (length(VALUE) < 4); CREATE USER ann PASSWORD 'ann'""")
    with psycopg.connect(c.url(1), user="ann", password="ann", autocommit=True) as ann:
        for guard in GUARDS:
            admin.execute(f"CREATE OR REPLACE VIEW mine AS SELECT n, body FROM notes {guard}")
            admin.execute("GRANT SELECT ON mine TO ann")
            for test in TESTS:
                try:
                    got = ann.execute(f"{WITH} SELECT n FROM mine WHERE {test}").fetchall()
                except psycopg.Error as error:
                    got = error
                if got != [(1,)]:
                    wrong.append(f"{guard}, {test}: {got}")
sys.exit(verdict("the one row that the view shows", "\n".join(wrong), not wrong))
