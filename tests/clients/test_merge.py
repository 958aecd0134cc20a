"""`MERGE` and writes in `WITH` answer as in PostgreSQL. generated/topics/merges.py has many more statements."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from twins import assert_alike, connect, new_database, scripts

SCRIPTS = """
merge
CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 7 CHECK (n < 100), g int GENERATED ALWAYS AS (n * 2) STORED)
CREATE TABLE s (id int, n int) ¦ INSERT INTO t VALUES (1, 1), (2, 2) ¦ INSERT INTO s VALUES (2, 5), (3, 6), (3, 7)
MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED AND n = 6 THEN INSERT VALUES (id) ¦ TABLE t
MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = s.n
MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND s.n = 6 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET n = s.n
MERGE INTO t USING s ON t.id = s.id AND s.n = 5 WHEN MATCHED THEN UPDATE SET n = 100 ¦ TABLE t
MERGE INTO t USING s ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
MERGE INTO t USING s ON false WHEN NOT MATCHED THEN INSERT VALUES (t.id) ¦ MERGE INTO t USING t ON true
  WHEN MATCHED THEN DELETE
MERGE INTO s USING t ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT DEFAULT VALUES ¦ TABLE s
GRANT SELECT, UPDATE ON t, s TO ann ¦ ann> MERGE INTO t USING s ON false WHEN MATCHED THEN UPDATE SET n = 1
ann> MERGE INTO t USING s ON false WHEN MATCHED THEN DELETE
REVOKE SELECT ON t FROM ann ¦ ann> MERGE INTO t USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET n = 2
ann> MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = 3
ann> MERGE INTO t USING s ON false WHEN MATCHED AND t IS NULL THEN UPDATE SET n = 3
ann> MERGE INTO t USING s ON false WHEN MATCHED THEN UPDATE SET n = t.n
ann> MERGE INTO t USING s ON EXISTS (SELECT FROM s WHERE n = t.n) WHEN MATCHED THEN UPDATE SET n = 3
ann> MERGE INTO t USING s ON false WHEN MATCHED THEN UPDATE SET n = 3 RETURNING t.* ¦ TABLE t
BEGIN READ ONLY ¦ MERGE INTO t USING s ON false WHEN MATCHED THEN DELETE ¦ ROLLBACK

writes in with
CREATE TABLE p (id serial PRIMARY KEY, n int) ¦ CREATE TABLE c (p int REFERENCES p, v text)
WITH new AS (INSERT INTO p (n) VALUES (1), (2) RETURNING id) INSERT INTO c SELECT id, 'a' FROM new RETURNING *
WITH child AS (INSERT INTO c VALUES (9, 'first')) INSERT INTO p VALUES (9, 9)
WITH child AS (INSERT INTO c VALUES (10, 'orphan')) SELECT 1 ¦ WITH gone AS (DELETE FROM p WHERE id = 1) SELECT 1
WITH gone AS (DELETE FROM p WHERE id = 1 RETURNING id) DELETE FROM c WHERE p IN (TABLE gone)
WITH up AS (UPDATE p SET n = n + 1 RETURNING *) SELECT p.n, up.n FROM p JOIN up USING (id)
WITH up AS (UPDATE p SET n = n + 1 RETURNING *) SELECT 1 FROM up LIMIT 0 ¦ TABLE p ¦ TABLE c
WITH up AS (UPDATE p SET n = 0) TABLE up ¦ SELECT * FROM (WITH up AS (DELETE FROM c RETURNING *) TABLE up) x
CREATE VIEW v AS WITH up AS (DELETE FROM c RETURNING *) TABLE up
WITH up AS (UPDATE p SET n = 0 RETURNING n) SELECT 1 / n FROM up ¦ TABLE p
GRANT SELECT ON c TO ann ¦ ann> WITH gone AS (DELETE FROM c) SELECT 1
BEGIN READ ONLY ¦ WITH gone AS (DELETE FROM c) SELECT 1 ¦ ROLLBACK

a write overtakes no lock or call
CREATE TABLE t (id int PRIMARY KEY, n int) ¦ INSERT INTO t VALUES (1, 0), (2, 0) ¦ CREATE SEQUENCE s
WITH was AS (SELECT n FROM t WHERE id = 1 FOR UPDATE), up AS (UPDATE t SET n = 1 WHERE id = 1) TABLE was
WITH was AS (TABLE t FOR UPDATE), up AS (UPDATE t SET n = 2 RETURNING n) TABLE was
WITH was AS (SELECT n FROM t WHERE id = 1 FOR SHARE), gone AS (DELETE FROM t) INSERT INTO t SELECT 3, n FROM was
WITH a AS (SELECT nextval('s')), b AS (INSERT INTO t VALUES (4, nextval('s'))) TABLE a ¦ TABLE t
"""
INCREMENTS = [
    "MERGE INTO t USING (VALUES (1), (2)) s (id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = n + 1",
    "MERGE INTO t USING (VALUES (1), (2)) s (id) ON t.id = s.id WHEN MATCHED AND n >= 0 THEN UPDATE SET n = n + 1",
    "WITH a AS (UPDATE t SET n = n + 1 WHERE id = 1) UPDATE t SET n = n + 1 WHERE id = 2",
]


@scripts(SCRIPTS)
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


def test_they_lose_no_update_and_obey_leases(url):
    def increment(sql):
        with connect(twin) as own:
            for _ in range(30):
                own.execute(sql)

    with new_database(url) as twin, connect(twin) as db, ThreadPoolExecutor(6) as pool:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        list(pool.map(increment, INCREMENTS * 2))
        with connect(twin) as holder:
            holder.execute("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE")
            for sql in INCREMENTS:
                with pytest.raises(psycopg.errors.LockNotAvailable):
                    db.execute(f"SET LOCAL lock_timeout = 50; {sql}")
        db.execute("ALTER TABLE t SET (require_lease = true)")
        for sql in INCREMENTS:
            with pytest.raises(psycopg.Error, match="lease"):
                db.execute(sql)
        assert db.execute("SELECT n FROM t").fetchall() == [(180,), (180,)]
