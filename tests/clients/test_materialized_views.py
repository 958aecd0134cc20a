"""Materialized views answer as in PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

from twins import assert_alike, connect, in_database, new_database, scripts

SCRIPTS = """
refreshing
CREATE TABLE t (id int PRIMARY KEY, k int) ¦ INSERT INTO t VALUES (1, 1), (2, 1), (3, 2)
CREATE MATERIALIZED VIEW m (key) AS SELECT k, count(*) FROM t GROUP BY k ¦ CREATE UNIQUE INDEX ON m (count)
CREATE VIEW v AS TABLE m ¦ INSERT INTO t VALUES (4, 2) ¦ TABLE v ¦ REFRESH MATERIALIZED VIEW m ¦ TABLE m
INSERT INTO t VALUES (5, 2) ¦ REFRESH MATERIALIZED VIEW CONCURRENTLY m ¦ SELECT key FROM v WHERE count = 3
BEGIN ¦ DELETE FROM t ¦ REFRESH MATERIALIZED VIEW m ¦ TABLE m ¦ ROLLBACK ¦ TABLE m
REFRESH MATERIALIZED VIEW m WITH NO DATA ¦ TABLE m ¦ TABLE v ¦ CREATE VIEW w AS TABLE m
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews ¦ REFRESH MATERIALIZED VIEW m ¦ TABLE w
CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT 1 ¦ CREATE MATERIALIZED VIEW n AS SELECT 1 / 0 WITH NO DATA

it is no table
CREATE TABLE t (id int, k int) ¦ CREATE MATERIALIZED VIEW m AS SELECT id FROM t ¦ INSERT INTO m VALUES (1)
UPDATE m SET id = 1 ¦ DELETE FROM m ¦ TRUNCATE m ¦ ALTER TABLE m ADD n int ¦ DROP TABLE m ¦ DROP VIEW m
REFRESH MATERIALIZED VIEW t ¦ DROP MATERIALIZED VIEW t ¦ SELECT relkind FROM pg_class WHERE relname = 'm'
SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'
SELECT tablename FROM pg_tables WHERE schemaname = 'public' ¦ COMMENT ON MATERIALIZED VIEW m IS 'm'
DROP TABLE t ¦ ALTER TABLE t DROP id ¦ ALTER TABLE t ALTER id TYPE text ¦ ALTER TABLE t DROP k
ALTER TABLE t RENAME id TO n ¦ ALTER TABLE t RENAME TO u ¦ ALTER MATERIALIZED VIEW m RENAME TO o ¦ CREATE SCHEMA a
ALTER MATERIALIZED VIEW o SET SCHEMA a ¦ INSERT INTO u VALUES (1) ¦ REFRESH MATERIALIZED VIEW a.o
SELECT id FROM a.o ¦ DROP TABLE u CASCADE ¦ TABLE a.o

privileges
CREATE TABLE t AS SELECT 1 AS n ¦ GRANT CREATE ON SCHEMA public TO ann ¦ ann> CREATE MATERIALIZED VIEW m AS TABLE t
GRANT SELECT ON t TO ann ¦ ann> CREATE MATERIALIZED VIEW m AS TABLE t ¦ bob> TABLE m ¦ ann> GRANT ALL ON m TO bob
bob> TABLE m ¦ bob> REFRESH MATERIALIZED VIEW none ¦ bob> DROP MATERIALIZED VIEW m ¦ REVOKE ALL ON t FROM ann
ann> REFRESH MATERIALIZED VIEW m ¦ REFRESH MATERIALIZED VIEW m ¦ ALTER MATERIALIZED VIEW m OWNER TO bob
ann> REFRESH MATERIALIZED VIEW m ¦ bob> DROP MATERIALIZED VIEW m

maintenance by others
CREATE TABLE t (n int UNIQUE); CREATE MATERIALIZED VIEW m AS TABLE t; INSERT INTO t VALUES (1)
GRANT SELECT, UPDATE ON t, m TO ann ¦ ann> REFRESH MATERIALIZED VIEW m ¦ ann> REINDEX TABLE t ¦ GRANT ALL ON m TO bob
bob> REFRESH MATERIALIZED VIEW m ¦ bob> TABLE m ¦ bob> REINDEX TABLE t ¦ GRANT ALL ON t TO bob ¦ bob> REINDEX TABLE t
SELECT relname FROM pg_class WHERE pg_get_userbyid(relowner) = 'bob' ¦ INSERT INTO t VALUES (1) ¦ bob> DROP TABLE t
ALTER MATERIALIZED VIEW m OWNER TO ann ¦ REVOKE ALL ON m FROM ann ¦ ann> REFRESH MATERIALIZED VIEW m
"""


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_readers_see_all_of_one_refresh(cluster):
    with new_database(cluster.urls[0]) as twin, connect(twin) as db, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE t AS SELECT 0 AS round FROM generate_series(1, 500)")
        db.execute("CREATE MATERIALIZED VIEW m AS TABLE t")
        steps = ["UPDATE t SET round = round + 1", "REFRESH MATERIALIZED VIEW m"] * 10
        refreshes = pool.submit(lambda: [db.execute(sql) for sql in steps])
        with connect(in_database(cluster.urls[1], "twin")) as reader:
            while not refreshes.done():
                assert reader.execute("SELECT count(*), count(DISTINCT round) FROM m").fetchone() == (500, 1)
            refreshes.result()
            assert reader.execute("SELECT min(round) FROM m").fetchone() == (10,)
