"""A function that logs its calls stands in every clause, and the log must be PostgreSQL's. See docs/routines.md."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from test_foreign_keys import answer
from twins import connect, new_database

# Each call logs what it sees of the table that the statements write.
DEFINITIONS = """
CREATE TABLE log (turn serial PRIMARY KEY, entry text);
CREATE TABLE t (id int PRIMARY KEY, n int);
CREATE TABLE u (id int PRIMARY KEY, n int);
CREATE TABLE due (id int PRIMARY KEY);
INSERT INTO t VALUES (1, 10), (2, 20), (3, 30), (4, 40);
INSERT INTO u VALUES (1, 1), (2, 1), (3, 2), (4, 2);
INSERT INTO due VALUES (2), (3);
ANALYZE t, u, due;
CREATE FUNCTION f(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log (entry) SELECT format('f(%s) sees %s', x, sum(n)) FROM t; RETURN x; END $$;
CREATE FUNCTION blind(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO log (entry) VALUES (format('blind(%s)', x)); RETURN x; END $$;
CREATE FUNCTION upto(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
    RETURN QUERY SELECT generate_series(1, (SELECT f(x))); END $$;
CREATE FUNCTION pair(x int) RETURNS TABLE (a int, b text) LANGUAGE sql AS $$ SELECT f(x), 'b' OFFSET 0 $$;
CREATE FUNCTION is_due(x int) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN
    RETURN EXISTS (SELECT FROM due WHERE id = x); END $$;
CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
    RETURN current_setting('app.tenant')::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
CREATE FUNCTION sign_in(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    PERFORM set_config('app.tenant', x::text, true); RETURN x; END $$;
CREATE FUNCTION total() RETURNS int STABLE LANGUAGE sql AS 'SELECT sum(n)::int FROM t';
CREATE FUNCTION in_sql(x int) RETURNS int LANGUAGE sql AS 'SELECT x + total()';
CREATE FUNCTION in_plpgsql(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x + total(); END';
CREATE FUNCTION of_tenant(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x + tenant(); END';
CREATE FUNCTION first_due() RETURNS int LANGUAGE sql AS 'SELECT min(id) FROM due';
CREATE FUNCTION f_from(x int, least_x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    IF x >= least_x THEN PERFORM f(x); END IF; RETURN x; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
CREATE FUNCTION is_under_three() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
    RETURN current_setting('app.tenant')::int < 3; EXCEPTION WHEN OTHERS THEN RETURN false; END $$;
CREATE TABLE empty (id int PRIMARY KEY);
SET app.tenant = 1
"""

ALIKE = """
SELECT f(id) FROM t
SELECT f(n) FROM t WHERE f(id) > 2
SELECT f(n) FROM t WHERE f(id) > 1 AND f(-id) > -4 LIMIT 1
SELECT f(id) FROM t LIMIT 2 OFFSET 1
SELECT f(n) FROM t WHERE f(id) > 1 ORDER BY id LIMIT 1
SELECT id FROM t WHERE f(id) > 1 ORDER BY n DESC LIMIT 1
SELECT id FROM t ORDER BY f(-id) LIMIT 1
SELECT f(id) FROM t ORDER BY n DESC LIMIT 2
SELECT sum(f(id)) FILTER (WHERE id > 2) FROM t
SELECT f(n), count(*) FROM u GROUP BY 1 ORDER BY 1
SELECT sum(n) FROM u HAVING f(count(*)::int) > 0
SELECT sum(f(id)) OVER (ORDER BY id) FROM t
SELECT DISTINCT f(n) FROM u ORDER BY 1
SELECT f(x) FROM (VALUES (f(1)), (f(2))) v (x)
SELECT id FROM t WHERE f(id) IN (SELECT id FROM due) ORDER BY 1
SELECT id, id IN (SELECT f(id) FROM due) FROM t ORDER BY 1
SELECT CASE WHEN id > 9 THEN id IN (SELECT f(id) FROM due) END FROM t
SELECT id FROM t WHERE id NOT IN (SELECT f(id) FROM due) ORDER BY 1
SELECT count(*) FROM (SELECT id, f(id) FROM t) s JOIN due USING (id)
SELECT (SELECT f(t.id)) FROM t
SELECT (SELECT f(7)) FROM t
SELECT (SELECT f(7)) FROM t WHERE id = 9
SELECT f(id), (SELECT f(7)), f(n) FROM t WHERE id < 3
SELECT CASE WHEN id > 2 THEN (SELECT f(7)) END, f(id) FROM t
SELECT ARRAY(SELECT f(id) FROM due), EXISTS (SELECT FROM due WHERE f(id) > 0) FROM t WHERE id = 1
SELECT id FROM t WHERE id = (SELECT f(2))
SELECT coalesce((SELECT id FROM t WHERE id = 1), (SELECT f(7)))
SELECT coalesce((SELECT id FROM t WHERE id = 9), (SELECT a FROM pair(7)))
SELECT * FROM f(7) WHERE NOT EXISTS (SELECT FROM t WHERE id = 1)
SELECT * FROM f(7) WHERE NOT EXISTS (SELECT FROM t WHERE id = 9)
SELECT * FROM pair(7) WHERE NOT EXISTS (SELECT FROM t WHERE id = 1)
SELECT * FROM upto(2) WHERE NOT EXISTS (SELECT FROM t WHERE id = 9)
SELECT * FROM upto(3) LIMIT 1
SELECT id FROM t WHERE id = 1 UNION ALL SELECT f(7) LIMIT 1
SELECT id FROM t WHERE id = 9 UNION ALL SELECT f(7) LIMIT 1
SELECT id, 'a' FROM t WHERE n = 10 UNION ALL SELECT * FROM pair(7) LIMIT 1
SELECT id, 'a' FROM t WHERE n = 90 UNION ALL SELECT * FROM pair(7) LIMIT 1
SELECT id FROM due UNION ALL SELECT id FROM t WHERE f(id) > 1 UNION ALL SELECT f(7) LIMIT 4
SELECT x FROM (SELECT id, f(n) x FROM t UNION ALL SELECT id, f(n) FROM u) s WHERE id = 2
WITH old AS (SELECT id FROM t WHERE id = 1), new AS (SELECT f(7) WHERE NOT EXISTS (TABLE old))
  TABLE old UNION ALL TABLE new
WITH old AS (SELECT id FROM t WHERE id = 1), new AS (SELECT f(7)) TABLE old UNION ALL TABLE new LIMIT 1
WITH old AS (SELECT id FROM t WHERE id = 9), new AS (SELECT f(7)) TABLE old UNION ALL TABLE new LIMIT 1
WITH new AS (SELECT f(7) x) SELECT coalesce((SELECT id FROM t WHERE id = 1), (SELECT x FROM new))
WITH new AS (SELECT f(7) x) SELECT (SELECT x FROM new), (SELECT x + 1 FROM new)
WITH new AS (SELECT f(7) x) SELECT (SELECT x + 1 FROM new) FROM new
WITH calls AS (SELECT f(id) FROM t) SELECT * FROM calls LIMIT 2
WITH unread AS (SELECT f(7)) SELECT 1
SELECT x, f(-x) FROM t, LATERAL f(id) x
SELECT x FROM t LEFT JOIN LATERAL f(id) x ON true LIMIT 2
SELECT x FROM t, LATERAL f(id) x WHERE id IN (SELECT id FROM due)
SELECT x FROM t, LATERAL f(id) x WHERE x > 2 AND NOT EXISTS (SELECT FROM due WHERE due.id = t.id)
SELECT x FROM t, LATERAL f(id) x WHERE id = (SELECT max(id) FROM due)
SELECT x FROM t, LATERAL f(id) x WHERE is_due(id)
SELECT x FROM t CROSS JOIN LATERAL f(t.id) x JOIN due ON due.id = t.id ORDER BY 1
SELECT x, (SELECT count(*) FROM due WHERE due.id > t.id) FROM t, LATERAL f(id) x LIMIT 2
SELECT id, x, place, f(-x) FROM t, LATERAL upto(id) WITH ORDINALITY s (x, place) LIMIT 4
SELECT id, x FROM t, LATERAL upto(id) x WHERE id IN (SELECT id FROM due) AND x > 1
SELECT id, upto(id) FROM t LIMIT 2
SELECT id, upto(id) FROM t ORDER BY n DESC LIMIT 5
SELECT upto(id) FROM t ORDER BY 1 LIMIT 1
SELECT id FROM t WHERE is_due(id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
SELECT id FROM t WHERE f(id) > 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
SELECT id FROM t WHERE f(id) > 1 ORDER BY n DESC LIMIT 1 FOR UPDATE SKIP LOCKED
SELECT id, n FROM t ORDER BY is_due(id) DESC, id LIMIT 1 FOR UPDATE
SELECT id, (SELECT n FROM u WHERE u.id = t.id) FROM t WHERE is_due(id) ORDER BY id FOR UPDATE
SELECT id FROM t, LATERAL f(id) x WHERE x > 2 FOR UPDATE OF t
SELECT id, x FROM t, LATERAL upto(id) x WHERE id < 3 FOR UPDATE OF t
UPDATE t SET n = 0 WHERE id = (SELECT id FROM t WHERE is_due(id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
  RETURNING id
WITH job AS (SELECT id FROM t WHERE is_due(id) ORDER BY n LIMIT 1 FOR UPDATE SKIP LOCKED)
  DELETE FROM t USING job WHERE t.id = job.id RETURNING t.id
INSERT INTO t VALUES (5, f(1)), (6, f(2))
INSERT INTO t SELECT id + 10, f(n) FROM t WHERE f(id) > 1
INSERT INTO t SELECT id + 10, x FROM u, LATERAL f(id) x
INSERT INTO t SELECT id * 10 + x, x FROM due, LATERAL upto(id) x
INSERT INTO t SELECT 10 + x, x FROM upto(3) x
INSERT INTO t SELECT 5, f(1) UNION ALL SELECT 6, f(2) UNION ALL SELECT 7, f(3)
INSERT INTO t SELECT 5, (SELECT f(7)) WHERE NOT EXISTS (SELECT FROM t WHERE id = 1)
INSERT INTO t SELECT id + 10, (SELECT f(7)) FROM u
INSERT INTO t SELECT id + 10, f(n) FROM u WHERE id IN (SELECT id FROM due) ORDER BY id
INSERT INTO t VALUES (1, f(1)), (5, f(2)) ON CONFLICT (id) DO UPDATE SET n = f(t.n) + 1
INSERT INTO t SELECT x + 10, 0 FROM (SELECT blind(id) x FROM u) s JOIN due ON due.id = s.x
WITH new AS (SELECT f(7) x) INSERT INTO t SELECT x, x FROM new WHERE NOT EXISTS (SELECT FROM t WHERE id = 1)
WITH new AS (SELECT f(7) x) INSERT INTO t SELECT x, x FROM new WHERE NOT EXISTS (SELECT FROM t WHERE id = 9)
WITH new AS (SELECT f(7) x) INSERT INTO t SELECT id + 10, x FROM u, new WHERE id = 9
UPDATE t SET n = f(id)
UPDATE t SET n = 0 WHERE f(id) > 1
UPDATE t SET n = f(n) + 1 WHERE id < 4 AND f(id) > 1 RETURNING *
UPDATE t SET id = id + 10, n = 0 WHERE id BETWEEN 1 AND 20 AND f(id) > 1
UPDATE t SET n = (SELECT f(t.id))
UPDATE t SET n = (SELECT f(7)) WHERE id = 9
UPDATE t SET n = (SELECT f(7)) WHERE id > 1
UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE blind(id) > 2
UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE is_due(id)
UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE id = 2 AND f(id) > 0
UPDATE t SET n = CASE WHEN blind(id) IN (SELECT id FROM due) THEN 0 END
UPDATE t SET n = t.n + 1 FROM u WHERE u.n = t.id AND t.id = 1 AND f(t.id + u.n) > 0
UPDATE t SET n = x FROM due, LATERAL upto(due.id) x WHERE due.id = t.id AND t.id = 2
UPDATE t SET n = 0 WHERE id = 9 RETURNING (SELECT f(7))
WITH new AS (SELECT f(7) x) UPDATE t SET n = (SELECT x FROM new) WHERE id = 9
WITH new AS (SELECT f(7) x) UPDATE t SET n = x FROM new WHERE id = 9
WITH new AS (SELECT f(7) x) UPDATE t SET n = x FROM new WHERE id = 1
WITH new AS (SELECT f(2) x) UPDATE t SET n = 0 FROM new WHERE id = x
WITH done AS (UPDATE t SET n = (SELECT f(7)) WHERE id = 9 RETURNING id) SELECT count(*) FROM done
WITH new AS (SELECT f(7) x) UPDATE t SET n = x FROM new WHERE id = 9 AND n < x
WITH new AS (SELECT f(7) x) DELETE FROM t WHERE id = 9 AND n = (SELECT x FROM new)
WITH new AS (SELECT f(10) x) DELETE FROM t WHERE id IN (1, 2) AND n = (SELECT x FROM new)
UPDATE t SET n = 0 WHERE id < 3 RETURNING (SELECT f(7))
INSERT INTO t VALUES (5, 1), (6, 1) RETURNING (SELECT f(7))
INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 0 RETURNING (SELECT f(7))
DELETE FROM t WHERE f(id) > 1
DELETE FROM t WHERE (SELECT f(t.id)) > 2
DELETE FROM t USING f(7) WHERE id = 9
DELETE FROM t USING upto(2) x WHERE id = x
DELETE FROM t WHERE id = 1 RETURNING (SELECT id FROM t ORDER BY n LIMIT 1 FOR UPDATE SKIP LOCKED)
UPDATE t SET n = 0 WHERE id = 1 RETURNING (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
MERGE INTO t USING due ON t.id = due.id WHEN MATCHED AND f(t.id) > 0 THEN UPDATE SET n = f(-t.id)
MERGE INTO t USING (SELECT 9 id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = (SELECT f(7))
  WHEN NOT MATCHED THEN INSERT VALUES (s.id, f(8))
SELECT set_config('app.tenant', '3', true), (SELECT n FROM t WHERE id = tenant())
SELECT sign_in(3), (SELECT n FROM t WHERE id = current_setting('app.tenant')::int)
SELECT sign_in(3), (SELECT n FROM t WHERE id = tenant()), 3 IN (SELECT tenant())
SELECT n FROM sign_in(3), t WHERE id = tenant()
SELECT * FROM tenant() a, sign_in(3) b
SELECT * FROM sign_in(3) a, tenant() b
SELECT count(*) FROM empty, f(7)
WITH new AS (SELECT f(7)) DELETE FROM empty USING new
WITH new AS (SELECT f(7)) SELECT * FROM t, new WHERE id IN (8, 9)
WITH gone AS (DELETE FROM t WHERE id = 9 RETURNING id) SELECT * FROM gone, blind(7)
WITH me AS (SELECT first_due() x)
  SELECT t.id, u.id FROM t LEFT JOIN u ON u.id = t.id AND (u.n = 2 OR u.id = (SELECT x FROM me))
WITH me AS (SELECT blind(2) x)
  SELECT id FROM me, t WHERE EXISTS (SELECT FROM u WHERE u.id = t.id AND (n = 2 OR id = (SELECT x FROM me)))
WITH me AS (SELECT blind(2) x)
  UPDATE t SET n = 0 WHERE EXISTS (SELECT FROM u WHERE u.id = t.id AND (n = 2 OR id = (SELECT x FROM me)))
SELECT id FROM t WHERE id < 2 OR id IN (SELECT blind(id) FROM due)
INSERT INTO t SELECT id + 10, x FROM (SELECT id, blind(id) x FROM u) s JOIN due USING (id) LIMIT 100
WITH calls AS (SELECT blind(id) x FROM t) SELECT x FROM calls JOIN u ON u.id = x LIMIT 100
UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE f(id) > 0
UPDATE t SET n = CASE WHEN f(id) IN (SELECT id FROM due) THEN 0 END
INSERT INTO t SELECT id + 10, x FROM (SELECT id, f(id) x FROM u) s LEFT JOIN due USING (id)
INSERT INTO t SELECT id + 10, x FROM (SELECT id, f(n) x FROM t) s LEFT JOIN due USING (id) RETURNING *
MERGE INTO t USING (SELECT id + 2 id, f(id) x FROM due) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = x
  WHEN NOT MATCHED THEN INSERT VALUES (s.id, x)
INSERT INTO t SELECT id + 10, CASE WHEN id > 2 THEN (SELECT f(7)) ELSE 1 END FROM u
WITH new AS (INSERT INTO t SELECT id + 10, x FROM (SELECT id, f(id) x FROM u) s LEFT JOIN due USING (id) RETURNING *)
  TABLE new
UPDATE t SET n = 0 RETURNING in_plpgsql(id), (SELECT n FROM u WHERE u.id = t.id)
UPDATE t SET n = in_sql(id) RETURNING in_sql(0)
UPDATE t SET n = in_plpgsql(id) RETURNING in_plpgsql(0)
UPDATE t SET n = 0 WHERE EXISTS (SELECT FROM u WHERE of_tenant(u.n) = t.id)
UPDATE t SET n = 0 WHERE id = 2 AND EXISTS (SELECT FROM u WHERE in_plpgsql(u.n) > t.id)
UPDATE t SET n = 0 WHERE f_from(id, 3) <> 2
DELETE FROM t WHERE f_from(id, 9) > 1 RETURNING id
DELETE FROM t WHERE is_under_three() RETURNING set_config('app.tenant', (id + 1)::text, true)
UPDATE t SET n = CASE WHEN id > 2 THEN (SELECT in_sql(1)) ELSE 0 END
UPDATE t SET n = coalesce(nullif(blind(id), 3), (SELECT total()))
INSERT INTO t SELECT x, CASE WHEN x > 4990 THEN (SELECT in_sql(1)) ELSE 1 END FROM generate_series(5, 5000) x
DELETE FROM t WHERE id = 1 OR n > (SELECT in_sql(-75))
SELECT CASE WHEN id > 2 THEN (SELECT in_sql(1)) END FROM t ORDER BY id FOR UPDATE
SELECT CASE WHEN id > 2 THEN (SELECT total()) END FROM t ORDER BY id
"""

# Leasegrid would make these calls for all rows at once, and the function could tell.
REFUSED = """
UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE f_from(id, 2) > 0
INSERT INTO t SELECT id + 10, x FROM (SELECT id, f(id) x FROM u) s LEFT JOIN due USING (id) LIMIT 9
UPDATE t SET n = 1 RETURNING in_plpgsql((SELECT n FROM u WHERE u.id = t.id))
UPDATE t SET n = 0 WHERE EXISTS (SELECT FROM u WHERE in_plpgsql(u.n) > t.id)
SELECT id, (SELECT n FROM u WHERE u.id = t.id) FROM t WHERE blind(id) > 0 LIMIT 1
INSERT INTO t SELECT id + 10, x FROM (SELECT id, blind(id) x FROM u) s JOIN due USING (id) LIMIT 1
WITH me AS (SELECT blind(2) x) SELECT FROM t LEFT JOIN u ON u.id = t.id AND (u.n > 0 OR u.id = (SELECT x FROM me))
SELECT id FROM t WHERE id < 9 OR id IN (SELECT blind(id) FROM due)
SELECT set_config('app.tenant', '3', true), (SELECT n FROM u WHERE u.id = t.id AND u.n = tenant()) FROM t
SELECT sign_in(3), (SELECT n FROM u WHERE u.id = t.id AND u.n = tenant()) FROM t ORDER BY id
SELECT DISTINCT sign_in(3), (SELECT n FROM u WHERE u.id = t.id AND u.n = tenant()) FROM t
"""


@pytest.fixture(scope="module")
def twins(cluster, postgres_url):
    with ExitStack() as stack:
        urls = [stack.enter_context(new_database(url, "call_order")) for url in (cluster.urls[0], postgres_url)]
        both = [stack.enter_context(connect(url)) for url in urls]
        for db in both:
            db.execute(DEFINITIONS)
        # It then takes an index's order, as it would for a larger table.
        both[1].execute("SET enable_sort = off")
        yield both


def outcome(db, statement):
    db.execute("BEGIN")
    steps = [statement, "SELECT string_agg(entry, '; ' ORDER BY turn) FROM log", "SELECT * FROM t ORDER BY id"]
    try:
        return [answer(db, step) for step in steps]
    finally:
        db.execute("ROLLBACK")


def test_calls_are_those_of_postgresql(twins):
    differences = []
    for statement in ALIKE.strip().replace("\n  ", " ").split("\n"):
        ours, theirs = (outcome(db, statement) for db in twins)
        assert "25P02" not in str(theirs), (statement, theirs)
        if ours != theirs:
            differences.append(f"{statement}\n  ours:   {ours}\n  theirs: {theirs}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("statement", REFUSED.strip().split("\n"))
def test_other_calls_are_refused(twins, statement):
    assert "0A000" in str(outcome(twins[0], statement)[0])


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE n < 25 AND is_due(id)",
        "UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE id = 2 AND is_due(n / 10)",
        "UPDATE t SET n = (SELECT n FROM u WHERE u.id = t.id) WHERE id = 2 AND blind(n) < 25",
        "SELECT id FROM t WHERE n < 25 ORDER BY is_due(id) DESC LIMIT 1 FOR UPDATE",
        "MERGE INTO t USING due ON t.id = due.id WHEN MATCHED AND is_due(t.n / 10)"
        " THEN UPDATE SET n = (SELECT n FROM u WHERE u.id = t.id)",
    ],
)
def test_a_waiter_tests_again_what_a_stage_has_tested(twins, statement):
    outcomes = []
    for db in twins:
        with connect(f"{db.info.dsn} password='{db.info.password}'") as rival, ThreadPoolExecutor() as pool:
            pid = db.execute("SELECT pg_backend_pid()").fetchone()
            rival.execute("BEGIN; UPDATE t SET n = 99 WHERE id = 2")
            waiter = pool.submit(outcome, db, statement)
            while not waiter.done() and not rival.execute("SELECT pg_blocking_pids(%s)", pid).fetchone()[0]:
                time.sleep(0.01)
            rival.execute("COMMIT")
            outcomes.append(waiter.result()[::2])
            rival.execute("UPDATE t SET n = 20 WHERE id = 2")
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize(
    "body",
    [
        "UPDATE jobs SET n = n + 1 WHERE id = job.id",
        "UPDATE jobs SET id = id + 1000 WHERE id = job.id",
        "DELETE FROM jobs WHERE id = 100",
        "BEGIN UPDATE jobs SET n = 1 / (id % 3) WHERE id = job.id; EXCEPTION WHEN OTHERS THEN END",
        "FOR other IN SELECT * FROM jobs FOR SHARE LOOP total := total + 1; EXIT WHEN other.id > 12; END LOOP",
        "EXIT WHEN job.id = 15",
    ],
)
@pytest.mark.parametrize("condition", ["true", "blind(id) > (SELECT blind(2))", "is_there(id - 1)", "changed() < 15"])
def test_a_loop_that_leases_in_parts_meets_each_row_once(twins, body, condition):
    block = f"""CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs SELECT generate_series(1, 130), 0;
        CREATE FUNCTION is_there(x int) RETURNS bool STABLE LANGUAGE sql
            AS 'SELECT EXISTS (SELECT FROM jobs WHERE id = x AND n = 0)';
        CREATE FUNCTION changed() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM jobs WHERE n > 0';
        DO $$ DECLARE job record; other record; total int := 0; BEGIN
            FOR job IN SELECT * FROM jobs WHERE {condition} ORDER BY id FOR UPDATE
            LOOP {body}; total := total + job.id; END LOOP;
            ALTER TABLE jobs ADD more int;
            DELETE FROM log;
            INSERT INTO log (entry) SELECT format('%s %s %s', total, sum(id), sum(n)) FROM jobs;
        END $$"""
    ours, theirs = (outcome(db, block) for db in twins)
    assert ours == theirs and "25P02" not in str(theirs)


def test_a_block_cannot_change_a_table_that_its_cursor_leases(twins):
    for change in "ALTER TABLE t ADD more int", "TRUNCATE t", "DROP TABLE t":
        for db in twins:
            assert outcome(db, f"DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE SKIP LOCKED; {change}")[0] == b"55006"
