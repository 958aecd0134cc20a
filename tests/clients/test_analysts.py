"""JSON taken apart, whole rows, numbers as text, statistics and `cidr` answer as in PostgreSQL."""

from itertools import product

from twins import assert_alike, scripts

SCRIPTS = """
json
CREATE TABLE t (id int PRIMARY KEY, doc jsonb)
INSERT INTO t VALUES (1, '{"a": [1, "x", null, {"b": null}], "cc": {}}'), (2, '{"a": []}'), (3, NULL), (4, '{"a": [2]}')
SELECT id, e FROM t, jsonb_array_elements(doc -> 'a') e ¦ SELECT id, jsonb_array_elements_text(doc -> 'a') FROM t
SELECT id, e.* FROM t LEFT JOIN jsonb_array_elements(doc -> 'a') WITH ORDINALITY e ON true
SELECT id, key, value FROM t, jsonb_each(doc) ¦ SELECT e.* FROM t, json_each_text(doc::json) e
SELECT jsonb_object_keys(doc), (jsonb_each(doc)).key FROM t ¦ SELECT jsonb_array_elements(doc) FROM t
SELECT jsonb_pretty(doc), jsonb_strip_nulls(doc), json_strip_nulls(doc::json) FROM t
SELECT jsonb_object_agg(id, doc), json_object_agg(id, doc ORDER BY id) FROM t
SELECT jsonb_object_agg(doc ->> 'z', 1) FROM t
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": ["x"]}, {"c": {"d": 1}}]') AS r (a int, b text[], c jsonb)
SELECT * FROM json_to_record('{"a": "2020-01-02", "b": null}') r (a date, b json)
SELECT array_agg(v ORDER BY v), count(*) FILTER (WHERE v > '2')
  FROM jsonb_array_elements('[10, 9.5, "b", "a", null, true, false, [], [3], [1, 2], {}, {"b": 1}, {"aa": 0}]') v
SELECT id, rank() OVER (ORDER BY doc DESC) FROM t ¦ SELECT DISTINCT doc -> 'a' FROM t ORDER BY 1 LIMIT 2

whole rows
CREATE TABLE t (id int PRIMARY KEY, "V" text) ¦ INSERT INTO t VALUES (1, 'a b'), (2, NULL)
CREATE TABLE u (id int, n numeric) ¦ INSERT INTO u VALUES (1, 1.50), (1, NULL)
SELECT t, t::text, row_to_json(t), to_jsonb(t.*), (t).id, t IS NULL, t IS NOT NULL FROM t
SELECT t.id, json_agg(u ORDER BY n)::jsonb, count(u.*), count(u) FROM t LEFT JOIN u USING (id) GROUP BY 1
SELECT to_json(x) FROM (SELECT id, (SELECT jsonb_agg(u ORDER BY n) FROM u WHERE u.id = t.id) AS us FROM t) x
SELECT count(DISTINCT u) FROM u ¦ SELECT (t).none FROM t ¦ UPDATE t SET id = id + 5 RETURNING to_jsonb(t)
CREATE VIEW v AS SELECT to_jsonb(t) AS doc FROM t ¦ TABLE v ¦ ALTER TABLE t RENAME TO w ¦ TABLE v

statistics
CREATE TABLE t AS SELECT g AS x, nullif(g * g % 17, 2) AS y, g % 3 AS k FROM generate_series(1, 200) g
SELECT k, round(corr(y, x)::numeric, 9), round(covar_pop(y, x)::numeric, 7), round(covar_samp(y, x)::numeric, 7),
  round(regr_slope(y, x)::numeric, 9), round(regr_intercept(y, x)::numeric, 9), round(regr_r2(y, x)::numeric, 9),
  regr_count(y, x), regr_avgx(y, x), regr_avgy(y, x), round(regr_sxy(y, x)::numeric, 5) FROM t GROUP BY k
SELECT corr(y, x), covar_samp(y, x), regr_count(y, x) FROM t WHERE x = 1 ¦ SELECT corr(y, x) FROM t WHERE x = 0
SELECT mode() WITHIN GROUP (ORDER BY y), mode() WITHIN GROUP (ORDER BY k::text DESC),
  percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY x),
  percentile_disc(ARRAY[0.1, NULL]) WITHIN GROUP (ORDER BY y),
  percentile_cont(0.5) WITHIN GROUP (ORDER BY x * interval '1 hour') FROM t
SELECT width_bucket(x, 10, 150, 7), width_bucket(x::float8, 150, 10, 3), width_bucket(x, ARRAY[5, 50]) FROM t
SELECT current_timestamp(0) = now()::timestamptz(0), localtimestamp(3) = localtimestamp::timestamp(3)

cidr
CREATE TABLE t (net cidr PRIMARY KEY, nets cidr[]) ¦ INSERT INTO t VALUES ('10.1.2.3/8')
INSERT INTO t VALUES ('10/8', '{192.168.1}'), ('10.1.2.3', NULL), ('2001:db8::/32', '{}'), ('10.9.9.9/16'::inet, NULL)
SELECT *, net::text, net::inet, masklen(net), host(net), set_masklen(net, 4), to_json(net) FROM t
SELECT net FROM t WHERE net >>= '10.1.2.3'::inet ¦ SELECT net FROM t WHERE net = '10.0.0.0/8'
SELECT network('10.1.2.3/20'), pg_typeof(net)::text FROM t
"""
NUMBERS = "0, 1, -1, 0.5, -0.05, 12, 485, -485.8, 1234.567, 999.995, 1234567"
PATTERNS = (
    "999 0999 9,999.99 990.00 9G999G999D00 .99 9.9 99.90 S999 999S 999MI MI999 999PR SG999 $9,999.00 999% 0 99. S:9:9"
)


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_numbers_as_text(url, postgres_url):
    cases = product(["numeric", "float8", "int"], ["", "FM"], PATTERNS.split())
    each = f"SELECT n, to_char(n::{{}}, '{{}}{{}}') FROM unnest(ARRAY[{NUMBERS}]) n"
    assert_alike(" ¦ ".join(each.format(*case) for case in cases), url, postgres_url)


def test_a_prepared_statement_is_explained_in_json(db):
    db.execute("PREPARE q (int) AS SELECT count(*) FROM generate_series(1, $1)")
    ((top,),) = db.execute("EXPLAIN (VERBOSE, FORMAT JSON) EXECUTE q (NULL)").fetchone()
    assert top["Plan"]["Plans"][0]["Node Type"] == db.execute("EXPLAIN EXECUTE q (NULL)").fetchone()[0]
