"""Calls find PostgreSQL's overload, and those in definitions go on meaning it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from test_foreign_keys import answer
from twins import assert_alike, connect, new_database, scripts

SCRIPTS = """
overloads
CREATE DOMAIN small AS int; CREATE DOMAIN other AS int
CREATE TABLE t (n int, s small, o other); INSERT INTO t VALUES (1, 2, 3)
CREATE FUNCTION f(int) RETURNS text RETURN 'base'; CREATE FUNCTION f(small) RETURNS text RETURN 'small'
SELECT f(1), f(1::small), f(n), f(s), f(o), f(s + 1), f(s::int) FROM t
CREATE FUNCTION g(bigint, bigint) RETURNS text RETURN 'big'; CREATE FUNCTION g(bigint, date) RETURNS text RETURN 'date'
CREATE FUNCTION h(int, int) RETURNS text RETURN 'int'; CREATE FUNCTION h(int, timestamptz) RETURNS text RETURN 'time'
SELECT g(1, '2'), h(1, NULL) ¦ SELECT h(NULL, NULL) ¦ SELECT g(1, current_date)

renames
CREATE TABLE t (id int PRIMARY KEY, net int, total int, spare text); INSERT INTO t VALUES (1, 20, 1), (2, 10, 2)
CREATE FUNCTION total(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'
CREATE FUNCTION listed() RETURNS SETOF t STABLE LANGUAGE sql AS 'TABLE public.t'
CREATE VIEW a AS SELECT id, total(net)FROM t ORDER BY total LIMIT 1
CREATE VIEW b AS SELECT sum(total) FROM (SELECT CASE WHEN id = 9 THEN 0 ELSE total(net)::bigint END FROM t) own
CREATE VIEW c AS SELECT total.total, (SELECT total(id)) + 1 AS more FROM t, total(net)
CREATE VIEW d AS SELECT listed.net, x.total, y.k, y.net AS again FROM listed(), listed() x, listed() y(k)
CREATE MATERIALIZED VIEW e AS SELECT net, total(id), ordinality > 0 AS counts FROM listed() WITH ORDINALITY
ALTER FUNCTION total RENAME TO gross ¦ TABLE a ¦ TABLE b ¦ TABLE c ¦ ALTER FUNCTION listed RENAME TO shown ¦ TABLE d
ALTER TABLE t RENAME net TO old ¦ ALTER TABLE t RENAME total TO net ¦ TABLE a ¦ TABLE b ¦ TABLE c ¦ TABLE d
ALTER TABLE t DROP spare ¦ ALTER TABLE t ADD extra int ¦ TABLE d ¦ REFRESH MATERIALIZED VIEW e ¦ TABLE e
DROP VIEW a, b, c ¦ ALTER TABLE t DROP old ¦ ALTER TABLE t ALTER net TYPE bigint ¦ TABLE d

return_bodies
CREATE SCHEMA own; CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE SEQUENCE s; CREATE DOMAIN d AS int
CREATE FUNCTION g() RETURNS int RETURN 10; CREATE FUNCTION own.g() RETURNS int RETURN 20
CREATE FUNCTION f(n int, r t) RETURNS text RETURN concat((WITH t AS (TABLE t) SELECT max(n) FROM t), g(), f.n::d, r.n,
  nextval('s'), ROW($1)::t, (SELECT count(*) FROM pg_class WHERE false))
CREATE FUNCTION wrong() RETURNS int RETURN (SELECT n FROM missing)
CREATE FUNCTION wide(anyelement) RETURNS int RETURN 1
CREATE TEMP TABLE t (n int, m int); CREATE TEMP SEQUENCE s START 7; CREATE DOMAIN own.d AS int CHECK (false)
SET search_path = own ¦ SELECT public.f(3, ROW(4)::public.t)

return_bodies_and_renames
CREATE SCHEMA app; CREATE TYPE app.e AS ENUM ('x', 'y'); CREATE SEQUENCE app.s; CREATE TABLE app.t (n int, e app.e)
INSERT INTO app.t VALUES (1, 'x'), (2, 'y'); CREATE FUNCTION app.g() RETURNS int RETURN 10
SET search_path = public, app
CREATE FUNCTION f(k int, m int) RETURNS text RETURN concat(g(), nextval('s') > 0, 'y'::e = 'y', (NULL::t) IS NULL, m,
  (SELECT t.n FROM t WHERE e = 'x' AND n <= k), (SELECT count(*) FROM (SELECT * FROM t) own WHERE own.n > 0))
SELECT f(5, 6) ¦ ALTER SCHEMA app RENAME TO old ¦ CREATE SCHEMA app; CREATE TABLE app.t (n int) ¦ SELECT f(5, 6)
ALTER TABLE old.t RENAME TO u ¦ ALTER TABLE old.u RENAME n TO m ¦ ALTER TABLE old.u SET SCHEMA app ¦ SELECT f(5, 6)
ALTER TYPE old.e RENAME VALUE 'x' TO 'z' ¦ ALTER TYPE old.e RENAME TO kind ¦ SELECT f(5, 6)
ALTER FUNCTION old.g RENAME TO h ¦ ALTER SEQUENCE old.s RENAME TO q ¦ ALTER FUNCTION f RENAME TO j ¦ SELECT j(5, 6)

undeclared_volatility
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE SEQUENCE s
CREATE FUNCTION most() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(id) FROM public.t'
CREATE FUNCTION f(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x * public.most(); END'
CREATE FUNCTION code(at timestamptz) RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('s') $$
CREATE VIEW v AS SELECT id FROM t WHERE EXISTS (SELECT FROM t u WHERE f(u.id) = t.id) ¦ TABLE v
SELECT id FROM t WHERE id IN (SELECT f(id) FROM t) ¦ SELECT u.id FROM t LEFT JOIN t u ON f(t.id) = u.id
CREATE MATERIALIZED VIEW m AS TABLE v ¦ TABLE m ¦ INSERT INTO t VALUES (f(2)), (f(3)) RETURNING id, code(now())

rights_to_compute
CREATE FUNCTION seal(i int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT i * 1'; GRANT CREATE ON SCHEMA public TO ann
ann> CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2)
ann> CREATE TABLE t (id int, p int DEFAULT seal(1) REFERENCES p ON DELETE SET DEFAULT); INSERT INTO t VALUES (1, 2)
REVOKE EXECUTE ON FUNCTION seal FROM PUBLIC ¦ ann> ALTER TABLE t ADD s int GENERATED ALWAYS AS (seal(id)) STORED
ann> CREATE UNIQUE INDEX ON t (seal(id)) ¦ ann> CREATE INDEX ON t (id) WHERE seal(id) > 0
ann> ALTER TABLE t ADD CHECK (seal(id) > 0) ¦ ann> ALTER TABLE t ADD CONSTRAINT c CHECK (seal(id) > 0) NOT VALID
ann> ALTER TABLE t VALIDATE CONSTRAINT c ¦ ann> ALTER TABLE t DROP CONSTRAINT c ¦ DELETE FROM p WHERE id = 2
GRANT EXECUTE ON FUNCTION seal TO ann ¦ ann> CREATE INDEX ON t (seal(id)) ¦ DELETE FROM p WHERE id = 2 ¦ TABLE t

rights_of_domains
CREATE FUNCTION ok(i int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT i > 0'; GRANT CREATE ON SCHEMA public TO ann
ann> CREATE DOMAIN plain AS int; CREATE DOMAIN tested AS int CHECK (ok(VALUE)); CREATE DOMAIN above AS tested
ann> CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2), (3), (4)
ann> CREATE TABLE t (n plain, p int REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE); INSERT INTO t VALUES (1, 1)
ann> CREATE TABLE u (p above REFERENCES p ON UPDATE CASCADE); INSERT INTO u VALUES (2)
ann> ALTER TABLE t ADD CONSTRAINT c CHECK (ok(p)) NOT VALID ¦ REVOKE EXECUTE ON FUNCTION ok FROM PUBLIC
UPDATE p SET id = 5 WHERE id = 1 ¦ UPDATE p SET id = 6 WHERE id = 2 ¦ ann> ALTER TABLE t DROP CONSTRAINT c
ann> ALTER DOMAIN plain ADD CHECK (ok(VALUE)) ¦ ann> ALTER TABLE t ALTER n TYPE tested
ann> ALTER TABLE t ADD m above DEFAULT 1 ¦ ann> ALTER DOMAIN tested ADD CHECK (VALUE < 9) ¦ ann> ALTER TABLE u ADD n int
GRANT EXECUTE ON FUNCTION ok TO ann ¦ UPDATE p SET id = 6 WHERE id = 2 ¦ ann> ALTER TABLE t ALTER n TYPE tested
ann> ALTER DOMAIN plain ADD CHECK (ok(VALUE)) ¦ TABLE t ¦ TABLE u

rights_to_variable_conflict
ALTER DATABASE twin OWNER TO ann; GRANT CREATE ON SCHEMA public TO ann ¦ ann> DO 'BEGIN END'
ann> SET plpgsql.variable_conflict = use_column ¦ ann> RESET plpgsql.variable_conflict
ann> SELECT set_config('PLpgSQL.Variable_Conflict', 'use_column', true) ¦ ann> SET plpgsql.check_asserts = off
ann> ALTER DATABASE twin SET "PLpgSQL.variable_conflict" = use_column
ann> ALTER ROLE ann SET plpgsql.variable_conflict = use_column
ann> CREATE FUNCTION f() RETURNS int SET plpgsql.variable_conflict = use_column RETURN 1
DO 'BEGIN END' ¦ ALTER DATABASE twin SET plpgsql.variable_conflict = use_variable
bob> DO 'DECLARE oid int; BEGIN PERFORM oid FROM pg_class; END' ¦ ann> ALTER DATABASE twin SET work_mem = '8MB'
ann> ALTER DATABASE twin RESET plpgsql.variable_conflict

table_in_use
CREATE TABLE t (id int PRIMARY KEY, command text)
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NEW; END'
CREATE TRIGGER f BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f()
INSERT INTO t VALUES (1, 'CREATE TABLE c (t int REFERENCES t)'), (2, 'GRANT SELECT ON t TO ann') ¦ ann> TABLE t
INSERT INTO c VALUES (2) ¦ INSERT INTO c VALUES (3) ¦ INSERT INTO t VALUES (3, 'ALTER TABLE t ADD n int')
UPDATE t SET id = 7, command = 'CREATE TABLE d (t int REFERENCES t); INSERT INTO d VALUES (2)' WHERE id = 1 ¦ TABLE t

plpgsql_settings
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
CREATE FUNCTION many() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN SELECT 1 INTO n FROM t; RETURN n; END'
CREATE FUNCTION wide() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN SELECT 1, 2 INTO n; RETURN n; END'
SELECT many(), wide() ¦ SET plpgsql.extra_errors = too_many_rows ¦ SELECT many() ¦ SELECT wide()
SET plpgsql.extra_errors = 'all' ¦ SELECT wide() ¦ RESET ALL ¦ SET plpgsql.extra_warnings = 'all' ¦ SELECT many()
DO 'BEGIN ASSERT false; END' ¦ SET plpgsql.check_asserts = off ¦ DO 'BEGIN ASSERT false; END'
SET plpgsql.variable_conflict = use_variable ¦ DO 'DECLARE id int := 2; BEGIN DELETE FROM t WHERE t.id = id; END'
DO '#variable_conflict error DECLARE id int := 1; BEGIN DELETE FROM t WHERE t.id = id; END' ¦ TABLE t

like_row_types
CREATE TABLE cats (a int); CREATE TABLE dogs (a int); INSERT INTO dogs VALUES (1); CREATE TYPE fish AS (a int)
CREATE FUNCTION noise(cats) RETURNS text RETURN 'mew'; CREATE FUNCTION noise(dogs) RETURNS text RETURN 'woof'
CREATE FUNCTION noise(fish) RETURNS text RETURN '' ¦ CREATE VIEW v AS SELECT noise(d) FROM dogs d ¦ TABLE v
SELECT noise(dogs), noise(ROW(1)::cats), noise(ROW(1)::fish) FROM dogs

rights_in_bodies
CREATE SCHEMA hidden; CREATE SEQUENCE hidden.s; GRANT ALL ON hidden.s TO ann; CREATE TYPE hidden.e AS ENUM ('x')
CREATE FUNCTION hidden.one() RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION a() RETURNS int LANGUAGE sql AS 'SELECT hidden.one()'
CREATE FUNCTION b() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('hidden.s') $$
CREATE FUNCTION c() RETURNS text LANGUAGE sql AS $$ SELECT 'x'::hidden.e::text $$
CREATE VIEW v AS SELECT a(); CREATE TABLE t (id int, n int DEFAULT a()); GRANT ALL ON v, t TO ann
ann> SELECT a() ¦ ann> SELECT b() ¦ ann> SELECT c() ¦ ann> TABLE v ¦ ann> INSERT INTO t VALUES (1)
GRANT USAGE ON SCHEMA hidden TO ann ¦ ann> SELECT a(), b(), c() ¦ ann> TABLE v
"""


@scripts(SCRIPTS)
def test_calls_mean_the_same(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


SCHEMA = """CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE r (a int, b int);
    CREATE FUNCTION rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
    CREATE FUNCTION f(n int, r int DEFAULT rate()) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n * r';
    CREATE FUNCTION f(n bigint) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
    CREATE FUNCTION first() RETURNS r STABLE LANGUAGE sql AS 'TABLE r'"""
REPLACE = "CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE LANGUAGE sql AS '{}'".format


@pytest.mark.parametrize(
    ("user", "change"),
    [
        ("ALTER TABLE t ADD g int GENERATED ALWAYS AS (f(n)) STORED", REPLACE("SELECT 3")),
        ("CREATE INDEX ON t (id) WHERE f(n) > 0", REPLACE("SELECT 3")),
        ("ALTER TABLE t ADD CHECK (f(n) > 0)", REPLACE("SELECT 1; SELECT 2")),
        ("CREATE DOMAIN d AS int CHECK (f(VALUE) > 0)", REPLACE("SELECT 1; SELECT 2")),
        ("ALTER TABLE t ADD CHECK (f(n) > 0)", "ALTER TABLE t ALTER n TYPE bigint"),
        ("ALTER TABLE t ALTER n SET DEFAULT (first()).b", "ALTER TABLE r RENAME b TO c"),
        ("CREATE VIEW v AS SELECT (SELECT n FROM first()) FROM t", "ALTER TABLE r ADD n int"),
    ],
)
def test_a_change_of_meaning_is_refused(user, change, url):
    with new_database(url) as own, connect(own) as db:
        db.execute(SCHEMA)
        db.execute(f"BEGIN; {change}; ROLLBACK")
        db.execute(user)
        assert answer(db, change) == b"0A000"


@pytest.mark.parametrize(
    "write",
    [
        "DELETE FROM seats WHERE is_free(id)",
        "SELECT id FROM seats WHERE id = 1 AND is_free(1) FOR UPDATE",
        "UPDATE seats SET guest = 'second' FROM (VALUES (1)) v(k) WHERE id = k AND is_free(k)",
        "MERGE INTO seats USING (VALUES (1)) v(k) ON id = k WHEN MATCHED AND is_free(k) THEN UPDATE SET guest = 'x'",
    ],
)
def test_a_waiter_asks_a_volatile_function_again(write, url):
    schema = """CREATE TABLE seats (id int PRIMARY KEY, guest text); INSERT INTO seats VALUES (1);
        CREATE FUNCTION is_free(k int) RETURNS bool LANGUAGE sql AS 'SELECT guest IS NULL FROM seats WHERE id = k'"""
    with new_database(url) as own, connect(own) as first, connect(own) as second, ThreadPoolExecutor() as pool:
        first.execute(schema)
        first.execute("BEGIN; UPDATE seats SET guest = 'first'")
        waiter = pool.submit(second.execute, write)
        while not waiter.done() and not first.execute("SELECT 1 FROM leasegrid.leases WHERE NOT granted").fetchall():
            pass
        first.execute("COMMIT")
        assert waiter.result().rowcount == 0
        assert first.execute("SELECT guest FROM seats").fetchall() == [("first",)]
