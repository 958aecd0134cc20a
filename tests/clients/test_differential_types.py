"""What PostgreSQL tells clients of types and writers: in the catalogs, in errors, and by `pg_typeof`."""

import psycopg
import pytest
from twins import assert_alike, connect, new_database, scripts

SCRIPTS = f"""
row types and pseudo-types are listed
CREATE SCHEMA s; CREATE TABLE t (a int); CREATE VIEW s.v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE t
CREATE SEQUENCE q
SELECT typname, typtype, typcategory, typlen, typrelid::regclass, typelem::regtype, typarray::regtype, oid::regtype,
  typinput::text, pg_type_is_visible(oid) FROM pg_type
  WHERE typname ~ '^_?(t|v|m|q|record|trigger|anyelement|anyarray)$'
SELECT relname, reltype::regtype FROM pg_class WHERE relname IN ('t', 'v', 'm', 'q')
SELECT to_regtype(name) FROM unnest('{{t,t[],s.v,v,q,record,pg_catalog.trigger,void,trigger[]}}'::text[]) name

argument types count from 0
CREATE TABLE t (a int); CREATE FUNCTION f(int, t, text[]) RETURNS int RETURN 1; CREATE FUNCTION f() RETURNS int RETURN 1
SELECT n, proargtypes[n]::regtype FROM pg_proc, generate_series(-1, 3) n WHERE proname = 'f'
SELECT proargtypes[1] FROM (SELECT ARRAY[7] AS proargtypes) own

pg_typeof names a domain
CREATE SCHEMA s; CREATE DOMAIN s.d AS int CHECK (VALUE > 0); CREATE DOMAIN e AS s.d
CREATE TABLE t (id int PRIMARY KEY, a s.d, b e); INSERT INTO t VALUES (1, 1, NULL)
SELECT pg_typeof(a), pg_typeof(b), pg_typeof(a::int), pg_typeof(a + 1), pg_typeof(id::e), pg_typeof(id) FROM t
SELECT pg_typeof(a) = 's.d'::regtype, pg_typeof(NULL::e) FROM t WHERE id = 1 ¦ SELECT pg_typeof(0::e)
UPDATE t SET a = 2 WHERE id = 1 RETURNING pg_typeof(a) ¦ SELECT pg_typeof(a), count(*) FROM t GROUP BY a
SELECT pg_typeof(a) FROM t GROUP BY b ¦ SELECT pg_typeof(a) FROM t GROUP BY 1
SELECT (SELECT pg_typeof(t.a)) FROM t ¦ SELECT pg_typeof(a) FROM (SELECT a::int FROM t) s
SELECT pg_typeof(a), pg_typeof(t.a) FROM t JOIN (SELECT 2 a) s USING (a) ¦ SELECT pg_typeof(DISTINCT a) FROM t
INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a = 2 WHERE pg_typeof(excluded.a) = 's.d'::regtype
SELECT pg_typeof(a) FROM (SELECT a FROM t UNION ALL SELECT 1) u
CREATE VIEW v AS SELECT pg_typeof(a)::text AS own, pg_typeof(1::e)::text AS other FROM t
PREPARE p AS SELECT pg_typeof(b) FROM t ¦ EXECUTE p ¦ ALTER DOMAIN e RENAME TO f ¦ TABLE v ¦ EXECUTE p

a frame's edge never moves back
CREATE TABLE t AS SELECT at FROM generate_series(timestamp '2027-01-26', '2027-04-03', '7 hours') at
SELECT at, count(*) OVER (ORDER BY at RANGE '1 month' PRECEDING),
  count(*) OVER (ORDER BY at RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING),
  min(at) OVER (ORDER BY at DESC RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING),
  last_value(at) OVER (ORDER BY at RANGE BETWEEN '2 months' PRECEDING AND '1 month' PRECEDING) FROM t

long default names are shortened
CREATE TABLE {"t" * 59}éé (a serial PRIMARY KEY CHECK (a > 0) CHECK (a < 9), {"é" * 31} serial UNIQUE,
  {"b" * 30} int CHECK ({"b" * 30} > 0), UNIQUE (a, {"b" * 30}), CHECK (true))
CREATE TABLE u (a int, {"c" * 60} serial, UNIQUE (a, {"c" * 60}))
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
SELECT conname FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype <> 'n'
"""


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_a_domains_error_has_its_names(url, postgres_url):
    def fields(db, sql):
        with pytest.raises(psycopg.errors.IntegrityError) as failure:
            db.execute(sql)
        own = failure.value.diag
        return own.schema_name, own.datatype_name, own.constraint_name, own.table_name, own.column_name

    def all_fields(url):
        with new_database(url) as url, connect(url) as db:
            db.execute("""CREATE SCHEMA s; CREATE DOMAIN s."A b" AS int NOT NULL CONSTRAINT "c""d" CHECK (VALUE > 0);
                CREATE DOMAIN e AS s."A b"; CREATE TABLE t (id int PRIMARY KEY, a s."A b", b e);
                INSERT INTO t VALUES (1, 1, 1)""")
            statements = [
                "INSERT INTO t VALUES (2, 0, 1)",
                "INSERT INTO t SELECT g, 1, NULL FROM generate_series(2, 3) g",
                "UPDATE t SET b = b - 1 WHERE id = 1",
                "SELECT (id - 1)::e FROM t",
            ]
            return [fields(db, sql) for sql in statements]

    assert all_fields(url) == all_fields(postgres_url)


def test_a_transaction_shows_an_id_once_it_writes(url, postgres_url):
    def marks(url):
        with new_database(url) as url, connect(url) as db, psycopg.connect(url) as writer:
            db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
            ask, seen = "SELECT backend_xid IS NOT NULL FROM pg_stat_activity WHERE pid = %s", []
            for sql in "TABLE t", "UPDATE t SET n = 1 WHERE id = 1", "CREATE TABLE u ()", "SELECT txid_current()":
                for step in lambda sql=sql: writer.execute(sql), writer.commit:
                    step()
                    seen += db.execute(ask, [writer.info.backend_pid]).fetchall()
            return seen

    assert marks(url) == marks(postgres_url)


def test_no_node_gives_the_number_of_a_type_that_was_rolled_back(cluster):
    numbers = []
    for url in cluster.urls[:3]:
        with connect(url) as db, db.transaction(force_rollback=True):
            db.execute("CREATE TYPE undone AS ENUM ()")
            numbers += db.execute("SELECT oid FROM pg_type WHERE typname ~ '^_?undone$'").fetchall()
    assert len(set(numbers)) == 6
