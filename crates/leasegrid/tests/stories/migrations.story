a> CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items VALUES (1, 1); CREATE TABLE offers (n int)
a> CREATE VIEW rate AS SELECT 1 AS n; CREATE SCHEMA attic

# A migration that waits for a view's writer lets it define things. Both keep their tables, numbers and rows.
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; CREATE TABLE notes (id serial PRIMARY KEY); INSERT INTO notes DEFAULT VALUES; SAVEPOINT s
a> CREATE OR REPLACE VIEW rate AS SELECT 2 AS n
WAITS
b> CREATE TABLE others (id serial PRIMARY KEY); INSERT INTO others VALUES (7); CREATE INDEX ON offers (n); COMMIT
a resumes
a> ROLLBACK TO s; CREATE OR REPLACE VIEW rate AS SELECT 2 AS n; UPDATE offers SET n = 2; COMMIT
c> SELECT * FROM notes, others, rate, offers WHERE offers.n = 2
1|7|2|2

# So does one that drops the view by a cascade.
a> CREATE VIEW prices AS SELECT n FROM items; CREATE VIEW above AS SELECT n, 0 AS zero FROM prices
a> CREATE DOMAIN amount AS int; CREATE VIEW typed AS SELECT 3::amount::int AS n
b> BEGIN; INSERT INTO offers SELECT n FROM typed
a> BEGIN; ALTER TABLE notes ADD note text; DROP DOMAIN amount CASCADE; COMMIT
WAITS
b> CREATE SEQUENCE later; COMMIT
a resumes
c> SELECT note, to_regclass('typed'), nextval('later') FROM notes
NULL|NULL|1

# Objects that it makes afterwards get numbers of their own.
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; CREATE TABLE a1 (id serial); SAVEPOINT s; CREATE TABLE a2 (id serial); CREATE OR REPLACE VIEW rate AS SELECT 2 + 0 AS n
WAITS
c> CREATE TEMPORARY TABLE c1 ()
b> CREATE TABLE b1 (id serial); COMMIT
a resumes
a> CREATE TABLE a3 (id serial); ROLLBACK TO s; CREATE TABLE a4 (id serial); COMMIT
b> CREATE TABLE b2 (id serial); SELECT count(*), count(DISTINCT oid) FROM pg_class WHERE relname ~ '^[ab][0-9](_id_seq)?$'
8|8

# It also steps aside after it has changed a role, and fails if their memberships form a cycle.
a> CREATE ROLE red; CREATE ROLE green; CREATE ROLE blue
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; GRANT red TO green; ALTER ROLE green CREATEDB; CREATE OR REPLACE VIEW rate AS SELECT 2 AS n; COMMIT
WAITS
b> CREATE TABLE beside_roles (); COMMIT
a resumes
c> SELECT (SELECT rolcreatedb FROM pg_roles WHERE rolname = 'green'), count(*) FROM beside_roles
t|0
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; GRANT green TO blue; DROP VIEW rate
WAITS
b> GRANT blue TO red; COMMIT
a resumes
ERROR 40001
a> ROLLBACK

# It fails if they take one name, or the writer drops its schema, or changes a view that it may have read.
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; CREATE TABLE twice (a int); DROP VIEW rate
WAITS
b> CREATE TABLE twice (b int); COMMIT
a resumes
ERROR 40001
a> ROLLBACK; SELECT b FROM twice
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; CREATE TABLE attic.t (); DROP VIEW rate
WAITS
b> DROP SCHEMA attic; COMMIT
a resumes
ERROR 40001
a> ROLLBACK
b> BEGIN; INSERT INTO offers SELECT n FROM rate
a> BEGIN; CREATE TABLE kept (n int); INSERT INTO kept SELECT zero FROM above; DROP VIEW rate
WAITS
b> CREATE OR REPLACE VIEW above AS SELECT n, 1 AS zero FROM prices; COMMIT
a resumes
ERROR 40001
a> ROLLBACK

# A temporary table clashes with a change to the domain beneath its own.
a> CREATE DOMAIN inner_one AS int; CREATE DOMAIN outer_one AS inner_one
b> BEGIN; CREATE TEMPORARY TABLE costs (n outer_one); INSERT INTO costs VALUES (-1)
a> ALTER DOMAIN inner_one ADD CHECK (VALUE > 0)
b> COMMIT
ERROR 40001

# A change to a view that is undone fails none of its readers.
b> BEGIN; SELECT n FROM rate
2
a> BEGIN; SAVEPOINT s; DROP VIEW rate; ROLLBACK TO s; SELECT count(*) FROM items
1
b> INSERT INTO offers VALUES (2); COMMIT
a> COMMIT

# A savepoint from before another's definition still serves once the transaction has taken the catalog.
a> BEGIN; CREATE TEMPORARY TABLE scratch (); SAVEPOINT s
b> CREATE TABLE meanwhile ()
a> CREATE TABLE undone (); ROLLBACK TO s
a> CREATE TABLE done (); COMMIT
a> SELECT FROM scratch, meanwhile, done

# A role cannot fail its own drop with a temporary table.
a> CREATE USER guest PASSWORD 'guest'
d is guest
a> BEGIN; DROP ROLE guest
d> CREATE TEMPORARY TABLE mine ()
ERROR 40001
a> COMMIT
