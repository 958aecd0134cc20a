"""What becomes of a value that meets another type, or that names an object, is as in PostgreSQL."""

from twins import assert_alike, connect, new_database, scripts


@scripts("""
which side USING takes
CREATE TABLE i (k int PRIMARY KEY, x int) ¦ CREATE TABLE n (x numeric) ¦ CREATE TABLE p (x numeric(5, 1))
CREATE TABLE b (x bigint) ¦ INSERT INTO i VALUES (7, 1) ¦ INSERT INTO n VALUES (1.00) ¦ INSERT INTO p VALUES (1)
INSERT INTO b VALUES (1)
SELECT x::text FROM i JOIN n USING (x) ¦ SELECT x::text FROM n NATURAL JOIN i ¦ SELECT x::text FROM i JOIN p USING (x)
SELECT x::text FROM p JOIN n USING (x) ¦ SELECT x::text FROM n JOIN p USING (x)
SELECT x::text FROM i LEFT JOIN n USING (x) ¦ SELECT x::text FROM i JOIN b USING (x) JOIN n USING (x)
SELECT x::text FROM (SELECT 1.0 x) a JOIN n USING (x) ¦ SELECT x::text FROM p JOIN (SELECT 1.000 x) a USING (x)
SELECT x FROM i JOIN b USING (x) GROUP BY b.x ¦ SELECT x + 1 FROM i JOIN b USING (x) GROUP BY x + 1
SELECT x FROM i JOIN b USING (x) GROUP BY ROLLUP (i.x, b.x) ORDER BY 1 ¦ SELECT x, count(*) FROM i JOIN b USING (x)
CREATE TABLE c (x char(3) PRIMARY KEY, v int)
SELECT x, v FROM c JOIN (VALUES ('a'::char(3))) w (x) USING (x) GROUP BY x

a cidr is compared as an inet
CREATE TABLE t (c cidr PRIMARY KEY) ¦ INSERT INTO t VALUES ('10.0.0.0/8'), ('11.0.0.0/8')
SELECT c::text, c = '10.0.0.1/8', '10.0.0.1/8' > c, c = ANY ('{10.0.0.1/8, 11.0.0.0/8}'), c IN ('10.0.0.1/8'),
  c IS DISTINCT FROM '10.0.0.1/8', nullif(c, '10.0.0.1/8')::text, CASE c WHEN '10.0.0.1/8' THEN 1 END FROM t ORDER BY 1
SELECT c::text FROM t WHERE c > '10.0.0.1/8' ¦ SELECT c::text FROM t WHERE c = '10.0.0.1/8'
PREPARE q AS SELECT c::text, pg_typeof($1)::text FROM (SELECT * FROM t WHERE c <= $1) s ¦ EXECUTE q('10.0.0.1/8')
PREPARE d AS DELETE FROM t WHERE c = $1 RETURNING c::text ¦ EXECUTE d('10.0.0.1/8') ¦ EXECUTE d('10.0.0.0/8')

a value that is converted to a domain is tested
CREATE DOMAIN given AS int NOT NULL CHECK (VALUE < 50) ¦ CREATE DOMAIN other AS given
CREATE TABLE t (id int PRIMARY KEY, n given, o other) ¦ INSERT INTO t VALUES (1, 1, 1)
CREATE VIEW padded AS SELECT g AS id, 0 AS v, n FROM generate_series(1, 3) g LEFT JOIN t ON id = g
CREATE TABLE c (id int PRIMARY KEY, v int, n given) ¦ INSERT INTO c VALUES (1, 0, 1), (2, 0, 2)
INSERT INTO c VALUES (9, 0, NULL) ¦ INSERT INTO c VALUES (9) ¦ INSERT INTO c SELECT id + 10, v FROM padded
INSERT INTO c SELECT id + 10, v, n + 0 FROM padded ¦ INSERT INTO c SELECT id + 10, v, n::int FROM padded
INSERT INTO c SELECT 10, 0, nullif(n, 1) FROM t ¦ INSERT INTO c SELECT 10, 0, CASE WHEN id > 1 THEN n END FROM t
INSERT INTO c SELECT 10, 0, n FROM t UNION ALL SELECT 11, 0, NULL
INSERT INTO c SELECT 10, 0, max(n) FROM t WHERE false ¦ INSERT INTO c SELECT 10, 0, b.o FROM t a LEFT JOIN t b ON false
INSERT INTO c VALUES (42, 0, (SELECT n FROM t)), (43, 0, NULL)
INSERT INTO c VALUES (42, 0, (SELECT n FROM t)), (43, 0, DEFAULT)
INSERT INTO c VALUES (42, 0, (SELECT n FROM t)), (43, 0, CASE WHEN random() < 0 THEN 1 END)
UPDATE c SET v = 1 ¦ UPDATE c SET n = n ¦ UPDATE c SET n = NULL WHERE id = 1
INSERT INTO c VALUES (2, 2, 3), (3, 3, 3) ON CONFLICT (id) DO UPDATE SET v = 3, n = c.n
INSERT INTO c VALUES (2, 2, NULL) ON CONFLICT (id) DO UPDATE SET n = excluded.n
INSERT INTO c TABLE c ON CONFLICT (id) DO UPDATE SET n = NULL
INSERT INTO c TABLE c ON CONFLICT (id) DO UPDATE SET n = 70
CREATE VIEW filled AS SELECT g AS id, 0 AS v, n FROM generate_series(1, 4) g, t
WITH w AS MATERIALIZED (TABLE filled) INSERT INTO c SELECT id + 30, v, coalesce(n, n) FROM w
INSERT INTO c VALUES (40, 0, (SELECT n FROM t)), (41, 0, 5)
INSERT INTO c VALUES (2, 2, 3) ON CONFLICT (id) DO UPDATE SET v = 2
INSERT INTO c TABLE filled ON CONFLICT (id) DO UPDATE SET n = 7
INSERT INTO c TABLE filled ON CONFLICT (id) DO UPDATE SET n = excluded.n::int
INSERT INTO c TABLE filled ON CONFLICT (id) DO UPDATE SET n = excluded.n ¦ DELETE FROM c WHERE id = 3
MERGE INTO c USING padded p ON c.id = p.id WHEN MATCHED THEN UPDATE SET n = p.n + 1
  WHEN NOT MATCHED THEN INSERT VALUES (p.id, 0, p.n)
MERGE INTO c USING filled p ON c.id = p.id WHEN MATCHED AND c.id = 1 THEN UPDATE SET n = p.n + 1
  WHEN MATCHED AND c.id = 0 THEN UPDATE SET n = NULL WHEN MATCHED THEN UPDATE SET v = 8
  WHEN NOT MATCHED THEN INSERT VALUES (p.id, 0, p.n)
MERGE INTO c USING padded p ON c.id = p.id WHEN MATCHED THEN UPDATE SET v = 9
WITH gone AS (DELETE FROM c WHERE id < 5 RETURNING *) INSERT INTO c SELECT id + 50, v, n FROM gone
WITH made AS (INSERT INTO c TABLE filled RETURNING *) INSERT INTO c SELECT id + 60, v, n FROM made
CREATE TABLE p AS SELECT DISTINCT v FROM c ¦ ALTER TABLE p ADD PRIMARY KEY (v)
ALTER TABLE c ADD FOREIGN KEY (v) REFERENCES p ON UPDATE CASCADE ¦ UPDATE p SET v = v + 100
ALTER TABLE c ALTER v TYPE bigint ¦ ALTER TABLE c ALTER n TYPE given ¦ ALTER TABLE c ALTER n TYPE other
ALTER DOMAIN given ADD CHECK (VALUE > 0) ¦ ALTER DOMAIN given ADD CHECK (VALUE > 1)
ALTER DOMAIN given ADD CHECK (VALUE IS NOT NULL) ¦ ALTER DOMAIN given DROP NOT NULL ¦ ALTER DOMAIN given SET NOT NULL
SELECT * FROM c ORDER BY id

also by a check, whatever the base type
CREATE DOMAIN moment AS timestamp(1) CHECK (VALUE IS NOT NULL) ¦ CREATE DOMAIN code AS varchar(3) NOT NULL
CREATE DOMAIN price AS numeric(5, 2) NOT NULL ¦ CREATE TABLE c (m moment, c code, p price)
INSERT INTO c VALUES ('2027-01-01', 'a', 1)
INSERT INTO c TABLE c UNION ALL TABLE c ¦ INSERT INTO c SELECT DISTINCT * FROM c LIMIT 1
INSERT INTO c SELECT NULL, c, p FROM c ¦ INSERT INTO c SELECT m, nullif(c::text, 'a'), p FROM c ¦ TABLE c

a generated column reads an abbreviation as its writer does
CREATE TABLE p (id int PRIMARY KEY) ¦ INSERT INTO p VALUES (1)
CREATE TABLE t (id int PRIMARY KEY, p int REFERENCES p ON UPDATE CASCADE, at timestamptz,
  wall timestamp GENERATED ALWAYS AS (at AT TIME ZONE 'CST') STORED)
INSERT INTO t SELECT g, 1, '2020-01-01 0:0+0' FROM generate_series(1, 5) g ¦ SET TimeZone = 'Asia/Shanghai'
UPDATE t SET at = at WHERE id = 1 ¦ INSERT INTO t VALUES (2), (6) ON CONFLICT (id) DO UPDATE SET p = 1
INSERT INTO t VALUES (3, 1, '2020-02-02'), (7, 1, '2020-02-02') ON CONFLICT (id) DO UPDATE SET at = excluded.at
MERGE INTO t USING (VALUES (4), (8)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET p = 1
  WHEN NOT MATCHED THEN INSERT VALUES (n, 1, '2020-03-03')
UPDATE p SET id = 2 ¦ SELECT id, wall FROM t ORDER BY id

a computed name needs USAGE
CREATE SCHEMA shut ¦ CREATE TABLE shut.t (id serial) ¦ CREATE TYPE shut.e AS ENUM ('a') ¦ CREATE TABLE open (id int)
CREATE VIEW stored AS SELECT 'shut.t'::regclass::text AS name, pg_table_size('shut.t') >= 0 AS has_size
GRANT SELECT ON stored TO ann ¦ ann> TABLE stored ¦ ann> CREATE TEMP TABLE own (id int)
ann> PREPARE q AS SELECT $1::regclass::text ¦ ann> EXECUTE q('shut.t') ¦ ann> EXECUTE q('shut.none')
ann> EXECUTE q('public.open') ¦ ann> EXECUTE q('pg_catalog.pg_class') ¦ ann> EXECUTE q('pg_temp.own')
ann> SELECT 'shut.t'::text::regclass ¦ ann> SELECT to_regclass('shut.' || 't')
ann> SELECT to_regtype('shut.e' || '[]')
ann> SELECT has_table_privilege('shut.' || 't', 'SELECT') ¦ ann> SELECT pg_get_serial_sequence('shut.' || 't', 'id')
ann> SELECT pg_table_size('shut.' || 't') ¦ ann> SELECT ('shut.' || 'e')::regtype
ann> SELECT oid::regclass::text, pg_table_size(oid::regclass) >= 0, has_table_privilege(oid, 'SELECT') FROM pg_class
  WHERE relname = 't'
CREATE TABLE names (place text, name text) ¦ INSERT INTO names VALUES ('public', 'open'), ('shut', 'shut.t')
GRANT ALL ON names TO ann
ann> SELECT name::regclass::text FROM names WHERE has_schema_privilege(place, 'USAGE') ORDER BY 1
ann> SELECT name::regclass::text FROM names JOIN pg_namespace ON nspname = place AND has_schema_privilege(oid, 'USAGE')
ann> SELECT name::regclass::text FROM names WHERE place IN (SELECT current_schema())
ann> SELECT CASE WHEN has_schema_privilege(place, 'USAGE') THEN name::regclass::text END FROM names
ann> SELECT count(name::regclass) FILTER (WHERE has_schema_privilege(place, 'USAGE')) FROM names
ann> SELECT place FROM names WHERE has_schema_privilege(place, 'USAGE') AND to_regclass(name) IS NOT NULL
ann> SELECT place FROM names WHERE NOT has_schema_privilege(place, 'USAGE') OR to_regclass(name) IS NOT NULL
ann> SELECT name::regclass::oid IN (SELECT oid FROM pg_class) FROM names WHERE has_schema_privilege(place, 'USAGE')
ann> SELECT name::regclass::text FROM names LIMIT 1
ann> SELECT count(name::regclass) FROM names GROUP BY place HAVING place = current_schema()
ann> UPDATE names SET name = name::regclass::text WHERE has_schema_privilege(place, 'USAGE')
GRANT USAGE ON SCHEMA shut TO ann ¦ ann> EXECUTE q('shut.t')

a sequence may be given by its number
CREATE SEQUENCE s ¦ CREATE SCHEMA app ¦ CREATE SEQUENCE app.s START 10 ¦ CREATE TEMP SEQUENCE s START 20
SELECT nextval(oid::regclass), nextval(oid), currval(oid) FROM pg_class WHERE relname = 's'
SELECT setval('app.s'::regclass::oid, 50) ¦ SELECT nextval('app.s')
ann> SELECT nextval('public.s'::regclass::oid)

a name may be of information_schema
SELECT to_regclass('information_schema.tables'), to_regclass('information_schema.none'), to_regclass('tables')
PREPARE q AS SELECT to_regclass($1)::oid::regclass::text ¦ EXECUTE q('information_schema.columns')
ann> SELECT has_table_privilege('information_schema.tables', 'SELECT'),
  has_table_privilege('information_schema.tables'::regclass::oid, 'INSERT')

a sequence that has left its table may have another owner
CREATE TABLE t (a serial) ¦ ALTER SEQUENCE t_a_seq OWNER TO CURRENT_USER ¦ ann> SELECT nextval('t_a_seq')
ALTER SEQUENCE t_a_seq OWNED BY NONE ¦ ALTER SEQUENCE t_a_seq OWNER TO ann ¦ ann> SELECT nextval('t_a_seq')

so does what is written beside a LIKE that copies the same
CREATE SCHEMA shut ¦ CREATE SEQUENCE shut.s ¦ CREATE TABLE model (id bigint DEFAULT nextval('shut.s'::regclass))
GRANT SELECT ON model TO ann ¦ ann> CREATE TEMP TABLE plain (LIKE model INCLUDING ALL, n int DEFAULT 1 CHECK (n > id))
ann> CREATE TEMP TABLE own (LIKE model INCLUDING ALL, n bigint DEFAULT nextval('shut.s'::regclass))

only a sequence is one
CREATE TABLE t (id serial) ¦ CREATE VIEW v AS TABLE t ¦ GRANT SELECT ON SEQUENCE t TO ann ¦ ann> TABLE t
REVOKE ALL ON SEQUENCE t_id_seq, v FROM ann ¦ GRANT SELECT ON SEQUENCE none TO ann
GRANT SELECT ON TABLE t_id_seq TO ann ¦ GRANT USAGE ON SEQUENCE t_id_seq TO ann ¦ ann> SELECT nextval('t_id_seq')
""")
def test_conversions(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_what_a_view_of_0_4_0_may_say_still_binds(url):
    with new_database(url) as own, connect(own) as db:
        db.execute("CREATE TABLE a (k int PRIMARY KEY, x int); INSERT INTO a VALUES (7, 1)")
        joined = "a JOIN (SELECT 1::bigint x) b USING (x) JOIN (SELECT 1.0 x) c USING (x)"
        for key in "a.x", "a.k":
            assert db.execute(f"SELECT x, (SELECT x + 1) FROM {joined} GROUP BY {key}").fetchall() == [(1, 2)]
        db.execute("CREATE TABLE p (x numeric(5, 1) PRIMARY KEY); INSERT INTO p VALUES (1)")
        for right in "SELECT 1.0", "SELECT max(x) FROM p":
            assert db.execute(f"SELECT DISTINCT x FROM p JOIN ({right}) r (x) USING (x) ORDER BY p.x").rowcount == 1
        assert db.execute("SELECT cidr '10.1.0.0/16' = '10.1'").fetchall() == [(True,)]
