"""Temporary tables answer as in PostgreSQL, and go with their session."""

import time

import pytest
from twins import assert_alike, connect, new_database, scripts

SCRIPTS = """
each session has its own
CREATE TABLE t (v text) ¦ INSERT INTO t VALUES ('lasting') ¦ GRANT ALL ON t TO PUBLIC ¦ ann> TABLE t
ann> CREATE TEMP TABLE t (id serial PRIMARY KEY, v text) ¦ bob> CREATE TEMP TABLE t AS SELECT 'bob' AS v
ann> INSERT INTO t (v) TABLE public.t ¦ ann> TABLE t ¦ bob> TABLE pg_temp.t ¦ TABLE t ¦ TABLE pg_temp.t
ann> CREATE UNIQUE INDEX ON t (v) ¦ ann> INSERT INTO t (v) TABLE public.t ¦ ann> ALTER TABLE t ADD n int DEFAULT 3
ann> CREATE VIEW v AS TABLE t ¦ ann> TABLE v ¦ bob> TABLE v ¦ ann> CREATE TEMP SEQUENCE s ¦ ann> SELECT nextval('s')
ann> SELECT relname, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema()
ann> SELECT table_type FROM information_schema.tables WHERE table_name = 't' ¦ ann> ANALYZE t ¦ ann> TRUNCATE t
ann> DROP TABLE t ¦ ann> DROP TABLE t CASCADE ¦ ann> TABLE t ¦ bob> DISCARD TEMP ¦ bob> TABLE t
ann> DISCARD ALL ¦ ann> SELECT nextval('s') ¦ REVOKE TEMP ON DATABASE twin FROM PUBLIC ¦ bob> CREATE TEMP TABLE u ()

on commit
CREATE TEMP TABLE d (n int PRIMARY KEY) ON COMMIT DELETE ROWS ¦ INSERT INTO d VALUES (1) ¦ TABLE d
BEGIN ¦ INSERT INTO d VALUES (1) ¦ CREATE TEMP TABLE x ON COMMIT DROP AS TABLE d ¦ TABLE x ¦ COMMIT ¦ TABLE d ¦ TABLE x
CREATE TEMP TABLE x (n serial) ON COMMIT DROP ¦ TABLE x ¦ TABLE x_n_seq ¦ CREATE TABLE y () ON COMMIT DROP
BEGIN ¦ CREATE TEMP TABLE x (n int) ¦ SAVEPOINT s ¦ DROP TABLE x ¦ ROLLBACK TO s ¦ TABLE x ¦ ROLLBACK ¦ TABLE x
CREATE TEMP TABLE z (a) ON COMMIT DELETE ROWS AS SELECT 1 ¦ SELECT a FROM z
INSERT INTO d SELECT generate_series(1, 100000) ¦ SELECT count(*) FROM d

a role that can write nothing else
CREATE TABLE p AS SELECT 1 AS n ¦ GRANT SELECT ON p TO ann, bob ¦ ann> BEGIN ISOLATION LEVEL SERIALIZABLE
ann> CREATE TEMP TABLE t AS TABLE p ¦ ann> UPDATE t SET n = 2 ¦ ann> COMMIT ¦ ann> TABLE t
bob> BEGIN ISOLATION LEVEL REPEATABLE READ ¦ bob> TABLE p ¦ UPDATE p SET n = 3 ¦ ann> CREATE TEMP TABLE u ()
bob> CREATE TEMP TABLE t AS TABLE p ¦ bob> INSERT INTO t TABLE p ¦ bob> COMMIT ¦ bob> TABLE t

nothing lasting needs them
CREATE TABLE p (id int PRIMARY KEY) ¦ CREATE TEMP TABLE t (id int PRIMARY KEY) ¦ CREATE TEMP TABLE public.u ()
CREATE TABLE c (id int REFERENCES t) ¦ CREATE TEMP TABLE c (id int REFERENCES p) ¦ CREATE VIEW public.v AS TABLE t
CREATE TEMP TABLE c (id int REFERENCES t) ¦ INSERT INTO c VALUES (1) ¦ ALTER TABLE t SET SCHEMA public
ALTER TABLE p SET SCHEMA pg_temp ¦ CREATE MATERIALIZED VIEW m AS TABLE t
CREATE VIEW v AS WITH t AS (SELECT 1) TABLE t ¦ CREATE MATERIALIZED VIEW m AS WITH t AS (SELECT 1) TABLE t
CREATE VIEW w AS WITH t AS (TABLE t) TABLE t ¦ DISCARD TEMP ¦ TABLE v ¦ TABLE m ¦ TABLE w

they hold up no definitions
ann> BEGIN ¦ ann> CREATE TEMP TABLE t (n int) ¦ ann> INSERT INTO t VALUES (1)
bob> BEGIN ¦ bob> CREATE TEMP TABLE t AS SELECT 2 AS n ¦ CREATE TABLE p (n int) ¦ GRANT ALL ON p TO PUBLIC
ann> INSERT INTO p TABLE t ¦ BEGIN ¦ CREATE TABLE q () ¦ ann> COMMIT ¦ bob> INSERT INTO p TABLE t ¦ bob> COMMIT
COMMIT ¦ TABLE p ¦ TABLE q ¦ ann> TABLE t ¦ bob> TABLE t
"""


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


@pytest.fixture
def twin(url):
    with new_database(url) as own:
        yield own


def test_they_go_with_their_connection(twin):
    db = connect(twin)
    db.execute("CREATE TEMP TABLE scratch AS SELECT 1 AS n")
    with connect(twin) as other:
        other.execute("CREATE TEMP TABLE scratch ()")
    deadline = time.monotonic() + 120
    while db.execute("SELECT count(*) FROM pg_class WHERE relname = 'scratch' AND relpersistence = 't'").fetchone() != (
        1,
    ):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert db.execute("TABLE scratch").fetchall() == [(1,)]
