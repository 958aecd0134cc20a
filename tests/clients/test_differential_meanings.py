"""Whole rows, parameters and literals mean what they do in PostgreSQL, also after definitions have changed."""

import psycopg
import pytest
from twins import assert_alike, connect, new_database, scripts

SCRIPTS = """
aliases of a whole row
CREATE TABLE t (a int PRIMARY KEY, b text) ¦ INSERT INTO t VALUES (1, 'x') ¦ CREATE VIEW v AS TABLE t
SELECT to_json(x)::text, (x).p, (x).b FROM t x (p) ¦ SELECT to_json(x)::text FROM v x (p, q)
SELECT to_json(x)::text FROM (TABLE t) x (p, q) ¦ WITH w AS (TABLE t) SELECT to_json(x)::text FROM w x (p)
SELECT to_json(x)::text FROM (t JOIN (SELECT 2 AS c) u ON true) x (p) ¦ SELECT (x).a FROM t x (b, a)
SELECT (r).a FROM (SELECT x AS r FROM t x (p)) s ¦ SELECT (x).p, (y).p FROM t x (p, q), t y (q, p)

the one value of a function
SELECT t, to_json(t.*)::text, t.tag FROM unnest(ARRAY['a']) t (tag)
SELECT to_json(g.*)::text FROM generate_series(1, 1) g
SELECT to_json(t)::text FROM unnest(ARRAY['a']) WITH ORDINALITY t (tag)
SELECT to_json(s)::text FROM (SELECT * FROM unnest(ARRAY['a']) t (tag)) s
SELECT e ->> 'a', e.value::text, value::text FROM jsonb_array_elements('[{"a": 1}]') e
SELECT e IS NULL, e::text FROM (SELECT 1) o LEFT JOIN jsonb_array_elements('[]') e ON true
SELECT e::text, count(*) FROM jsonb_array_elements('[1, 1]') e GROUP BY e
SELECT e, (SELECT e FROM jsonb_array_elements_text('["inner"]') x (e))
  FROM jsonb_array_elements_text('["b", "a"]') e ORDER BY e
SELECT to_json(e)::text FROM json_each('{"a": 1}') e ¦ SELECT to_json(r)::text FROM json_to_record('{"a": 1}') r (a int)

a view's whole rows follow their table
CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int) ¦ INSERT INTO t VALUES (0, 1, 2, 3)
CREATE VIEW v AS SELECT to_json(t)::text, (t).a FROM t ¦ CREATE VIEW w AS SELECT (r).b FROM (SELECT t AS r FROM t) s
ALTER TABLE t RENAME a TO x ¦ ALTER TABLE t RENAME b TO a ¦ ALTER TABLE t RENAME x TO b ¦ TABLE v ¦ TABLE w
ALTER TABLE t DROP c ¦ TABLE v ¦ TABLE w ¦ ALTER TABLE t DROP a ¦ ALTER TABLE t DROP b

a missing row beside a group
CREATE TABLE c (id int PRIMARY KEY, n text) ¦ CREATE TABLE o (id int PRIMARY KEY, c_id int)
INSERT INTO c VALUES (1, 'x'), (2, 'y') ¦ INSERT INTO o VALUES (1, 1), (2, 1), (3, NULL)
SELECT to_json(c)::text, count(*) FROM o FULL JOIN c ON c.id = c_id GROUP BY c.id ORDER BY 1
SELECT to_json(c)::text FROM o LEFT JOIN c ON c.id = c_id GROUP BY o.id

renamed labels
CREATE TYPE stage AS ENUM ('a', 'b', 'c')
CREATE TABLE t (id int PRIMARY KEY, s stage DEFAULT 'b', note text CHECK (note <> 'b'))
INSERT INTO t VALUES (1, 'a', 'a'), (2, 'b', 'a')
PREPARE one AS SELECT id, 'a', 'a'::stage::text FROM t WHERE s = 'a' AND note = 'a'
PREPARE many AS SELECT id FROM t WHERE s = ANY ('{a,c}')
PREPARE put AS INSERT INTO t VALUES ($1, 'a', 'a') RETURNING s
ALTER TYPE stage RENAME VALUE 'a' TO 'it''s' ¦ EXECUTE one ¦ ALTER TYPE stage RENAME VALUE 'b' TO 'a'
EXECUTE one ¦ EXECUTE many ¦ EXECUTE put(3) ¦ SELECT id FROM t WHERE s = 'a'

parameters of domains
CREATE DOMAIN price AS numeric(10, 2) CHECK (VALUE > 0) ¦ CREATE DOMAIN code AS char(3) ¦ CREATE DOMAIN tick AS time(0)
CREATE TABLE t (id int PRIMARY KEY, p price, c code, k tick)
PREPARE put AS INSERT INTO t VALUES ($1, $2, $3, $4) RETURNING $2::text, c, $4::text
EXECUTE put(1, 1.239, 'a', '10:00:00.7') ¦ EXECUTE put(2, 1, 'abcd', NULL) ¦ EXECUTE put(3, NULL, 'ab  ', NULL)
PREPARE change AS UPDATE t SET p = $1 WHERE id = 0 ¦ EXECUTE change(-1)
PREPARE later AS SELECT $1::numeric::text, $1::price::text ¦ EXECUTE later(1.239)

a column of a domain
CREATE DOMAIN given AS int NOT NULL ¦ CREATE TABLE t (g given, i int GENERATED ALWAYS AS IDENTITY, s serial)
INSERT INTO t VALUES (1) ¦ SELECT b.g::given FROM t LEFT JOIN t b ON false
SELECT b.i::given FROM t LEFT JOIN t b ON false ¦ SELECT sequence_name::text FROM information_schema.sequences
SELECT is_nullable::text FROM information_schema.columns WHERE table_name = 't'

repeated keys
CREATE TABLE t (id int UNIQUE PRIMARY KEY, a int UNIQUE, b int, CONSTRAINT named UNIQUE (a), UNIQUE (a, b),
  UNIQUE (b, a),
  UNIQUE NULLS NOT DISTINCT (a), CONSTRAINT first UNIQUE (id))
SELECT conname, contype::text FROM pg_constraint WHERE conrelid = 't'::regclass AND contype <> 'n' ORDER BY 1

a setting that was rolled back
BEGIN ¦ SAVEPOINT s ¦ SET app.a = 1 ¦ ROLLBACK TO s ¦ SHOW app.a ¦ SET app.b = 1 ¦ ROLLBACK ¦ SHOW app.a ¦ SHOW app.b
"""


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_a_batch_checks_the_domains_of_its_parameters(url):
    with new_database(url) as own, connect(own) as db:
        db.execute("CREATE DOMAIN code AS varchar(3); CREATE TABLE t (c text PRIMARY KEY)")
        with pytest.raises(psycopg.errors.StringDataRightTruncation), db.pipeline():
            for value in ("a", "b", "abcd"):
                db.execute("INSERT INTO t VALUES (%s::code)", [value], prepare=False)


GUARDS = [
    "= ANY (ARRAY(SELECT name FROM allowed))",
    "= (SELECT name FROM allowed)",
    "<= (SELECT max(name) FROM allowed)",
    "<> ALL (SELECT 'other' FROM allowed)",
    "IN (SELECT name FROM allowed)",
]
READS = [
    "mine WHERE v::int IN (SELECT n FROM wanted)",
    "mine WHERE v::int NOT IN (SELECT -n FROM wanted)",
    "mine WHERE EXISTS (SELECT FROM wanted WHERE n = v::int)",
    "mine JOIN wanted ON n = v::int",
    "wanted, mine WHERE n = v::int",
    "mine LEFT JOIN wanted ON n = v::int",
    "mine WHERE v::int < (SELECT max(n) FROM wanted)",
]


@pytest.mark.parametrize("guard", GUARDS)
def test_no_key_is_computed_for_a_row_that_a_view_hides(guard, url):
    with new_database(url) as own, connect(own) as db:
        db.execute(f"""CREATE TABLE allowed (name text PRIMARY KEY); INSERT INTO allowed VALUES ('mine');
            CREATE TABLE wanted (n int PRIMARY KEY); INSERT INTO wanted SELECT generate_series(1, 30);
            CREATE TABLE t (id int PRIMARY KEY, tenant text, v text); INSERT INTO t VALUES (0, 'other', 'secret');
            INSERT INTO t SELECT g, 'mine', '7' FROM generate_series(1, 400) g;
            CREATE VIEW mine AS SELECT * FROM t WHERE tenant {guard}""")
        for read in READS:
            assert db.execute(f"SELECT count(*) FROM {read}").fetchone() == (400,), read
