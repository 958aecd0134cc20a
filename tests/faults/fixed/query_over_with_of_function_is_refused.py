"""A WITH query calls a function that only reads. Subqueries that name it must work in every place."""

import os
import sys

import psycopg
from lib import cluster, verdict

ME = "WITH me AS (SELECT my_id() AS id) "
QUERIES = [
    "SELECT t.id, n.id FROM t LEFT JOIN notes n ON n.t = t.id AND (n.shown OR n.owner = (SELECT id FROM me))",
    "SELECT id FROM t WHERE EXISTS (SELECT FROM notes n WHERE n.t = t.id AND (shown OR owner = (SELECT id FROM me)))",
    "SELECT (SELECT coalesce(max(owner), (SELECT id FROM me)) FROM notes n WHERE n.t = t.id) FROM t",
]
with cluster("", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    # The trigger is the volatility, which is the default.
    volatility = "STABLE" if os.environ.get("CONTROL") else ""
    db.execute(f"""
        CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (7);
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        CREATE TABLE notes (id int PRIMARY KEY, t int, shown bool, owner int);
        INSERT INTO notes VALUES (2, 1, false, 7);
        CREATE FUNCTION my_id() RETURNS int {volatility} LANGUAGE sql AS 'SELECT min(id) FROM users'""")
    got = []
    for query in QUERIES:
        try:
            got.append(db.execute(ME + query).fetchall())
        except psycopg.Error as error:
            got.append(f"{error.sqlstate}: {error.diag.message_primary}")
wanted = [[(1, 2)], [(1,)], [(7,)]]
sys.exit(verdict(wanted, got, got == wanted))
