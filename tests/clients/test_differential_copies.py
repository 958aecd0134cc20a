"""A table that is made from a query or a view has the columns that PostgreSQL gives it, with base types for domains."""

from twins import assert_alike, scripts

SHOWN = """SELECT attname, format_type(coalesce(nullif(typbasetype, 0), atttypid), greatest(atttypmod, typtypmod))
  FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
  WHERE attrelid = 'copy'::regclass AND attnum > 0 ORDER BY attnum ¦ DROP TABLE copy"""
MADE = """CREATE DOMAIN price AS numeric(10, 2) NOT NULL CHECK (VALUE >= 0) ¦ CREATE DOMAIN unit AS text DEFAULT 'EUR'
CREATE TABLE t (net price, u unit, at timestamptz(0), n numeric) ¦ INSERT INTO t VALUES (1, 'x', '2027-01-01', 1)"""

SCRIPTS = f"""
from a query
{MADE}
CREATE TABLE copy AS SELECT n::numeric(10, 2) a, 'x'::unit b, at::time(2) c, net + 1 d, coalesce(net, net) e,
  coalesce(net, n) f FROM t ¦ {SHOWN}
CREATE TABLE copy AS SELECT net, at FROM t UNION ALL SELECT n, at FROM t ¦ {SHOWN}
CREATE TABLE copy AS WITH w AS MATERIALIZED (TABLE t) SELECT net, max(at) FROM w GROUP BY net ¦ {SHOWN}
CREATE TABLE copy AS SELECT b.net FROM t a LEFT JOIN t b ON false
INSERT INTO copy TABLE copy ¦ TABLE copy ¦ DROP TABLE copy
CREATE TABLE copy AS SELECT u FROM t JOIN (VALUES ('x'::text)) o (u) USING (u) ¦ {SHOWN}

through rows that may be missing
{MADE}
CREATE TABLE copy AS SELECT b.u, b.at, (SELECT u FROM t) s FROM t a LEFT JOIN t b ON false ¦ {SHOWN}
CREATE TABLE copy AS SELECT lag(u) OVER () a, first_value(u) OVER () b, lag(at) OVER () c, least(u, u) d,
  lead(u, 1, 'x'::text) OVER () e, localtime(2) f FROM t ¦ {SHOWN}
CREATE TABLE copy AS SELECT u, at FROM t GROUP BY CUBE (u, at) ¦ {SHOWN}
CREATE TABLE copy AS SELECT net FROM t GROUP BY ROLLUP (net) ¦ INSERT INTO copy TABLE copy ¦ DROP TABLE copy
CREATE TABLE copy AS SELECT lag(net) OVER () FROM t ¦ INSERT INTO copy TABLE copy ¦ DROP TABLE copy

from a view
{MADE}
CREATE VIEW v AS SELECT *, 0.0 AS discount, net * 2 AS twice, n::numeric(5, 1) AS short FROM t
CREATE TABLE copy AS TABLE v ¦ {SHOWN} ¦ CREATE TABLE copy (LIKE v) ¦ {SHOWN}
"""


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)
