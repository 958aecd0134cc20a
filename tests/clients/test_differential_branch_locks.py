"""A locking subquery in a branch takes its leases if a row reaches it, and only then, as in PostgreSQL."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

MADE = """
DROP TABLE IF EXISTS bl_held, bl_free, bl_rows, bl_new, bl_copy;
CREATE TABLE bl_held (id int PRIMARY KEY); INSERT INTO bl_held VALUES (7);
CREATE TABLE bl_free (id int PRIMARY KEY); INSERT INTO bl_free VALUES (8);
CREATE TABLE bl_rows (id int PRIMARY KEY, v int); INSERT INTO bl_rows SELECT n, n FROM generate_series(1, 6000) n;
CREATE TABLE bl_new (n serial PRIMARY KEY, id int, v int, at timestamptz DEFAULT clock_timestamp())
"""
LOCK = "(SELECT id FROM bl_held FOR UPDATE NOWAIT)"
FREE = "(SELECT id FROM bl_free FOR UPDATE)"
# `id = {}` is true for one late row, or for none.
VALUE = f"CASE WHEN id = {{0}} THEN {LOCK} ELSE 1 END"
STATEMENTS = [
    f"SELECT id, {VALUE} FROM bl_rows",
    f"SELECT {VALUE}, random() < 2 FROM bl_rows WHERE id > 4990",
    f"SELECT {VALUE} FROM bl_rows WHERE id > 4990 ORDER BY id LIMIT 20 FOR UPDATE",
    f"SELECT {VALUE} FROM bl_rows WHERE id > 4990 ORDER BY id LIMIT 20 FOR UPDATE SKIP LOCKED",
    f"SELECT {VALUE}, pg_sleep(0) FROM bl_rows WHERE id BETWEEN 4999 AND 5001",
    f"SELECT pg_try_advisory_xact_lock(id), {VALUE} FROM bl_rows WHERE id = 5000",
    f"SELECT {VALUE} FROM bl_rows, (SELECT pg_advisory_xact_lock(4)) own WHERE id = 5000",
    f"UPDATE bl_rows SET v = {VALUE} WHERE id = 5000 RETURNING pg_advisory_xact_lock(id)",
    f"INSERT INTO bl_new (id, v) SELECT id, {VALUE} FROM bl_rows WHERE id = 5000 RETURNING lastval() = n",
    f"SELECT {VALUE}, {FREE} FROM bl_rows WHERE id > 4990",
    f"SELECT {VALUE}, CASE WHEN id = 4995 THEN {FREE} END FROM bl_rows WHERE id > 4990",
    f"SELECT CASE WHEN id + {FREE} = {{0}} THEN {LOCK} END FROM bl_rows WHERE id > 4990",
    f"SELECT CASE WHEN id > 0 THEN (SELECT CASE WHEN id + 4992 = {{0}} THEN {LOCK} END FROM bl_free FOR UPDATE) END "
    "FROM bl_rows WHERE id = 1",
    f"SELECT CASE WHEN id = {{0}} THEN (SELECT max(id) FROM {LOCK} s) END FROM bl_rows WHERE id > 4990",
    f"SELECT CASE WHEN id = {{0}} THEN (SELECT s.id FROM {LOCK} s WHERE s.id < r.id) END FROM bl_rows r",
    f"WITH w AS {LOCK} SELECT CASE WHEN id = {{0}} THEN (SELECT w.id + r.id FROM w) END FROM bl_rows r",
    f"SELECT sum({LOCK}) FILTER (WHERE id = {{0}}) + sum({VALUE}) FROM bl_rows WHERE false",
    f"INSERT INTO bl_new (id, v) SELECT id, {VALUE} FROM bl_rows",
    f"INSERT INTO bl_new (id, v) SELECT id, {VALUE} FROM bl_rows WHERE id > 4990 RETURNING id, v",
    f"INSERT INTO bl_new (id) VALUES (5000) RETURNING n > 0, {VALUE}",
    f"INSERT INTO bl_new (id) VALUES (1), (5000) RETURNING n > 0, {VALUE}",
    f"INSERT INTO bl_new (id) VALUES (1), (CASE WHEN (SELECT max(id) - 1000 FROM bl_rows) = {{0}} THEN {LOCK} END)",
    f"INSERT INTO bl_rows SELECT id, {VALUE} FROM bl_rows WHERE id > 99 ON CONFLICT (id) DO UPDATE SET v = excluded.v",
    f"UPDATE bl_rows SET v = {VALUE}",
    f"UPDATE bl_rows SET v = coalesce(nullif(v, {{0}}), {LOCK}) WHERE id = 5000",
    f"UPDATE bl_rows SET v = v + 1 WHERE id = 4999 RETURNING CASE WHEN v = {{0}} THEN {LOCK} END",
    f"UPDATE bl_rows SET v = {VALUE} WHERE id > 4990 RETURNING (SELECT count(*) FROM bl_free WHERE id < v)",
    f"UPDATE bl_rows SET v = CASE WHEN bl_rows.id = {{0}} THEN {LOCK} END FROM bl_free f WHERE bl_rows.id > f.id",
    f"DELETE FROM bl_rows WHERE id > 4990 AND (id <> {{0}} OR EXISTS {LOCK})",
    f"DELETE FROM bl_rows WHERE id <> {{0}} OR 7 IN {LOCK}",
    f"DELETE FROM bl_rows WHERE id > 4990 RETURNING {VALUE}",
    f"CREATE TABLE bl_copy AS SELECT {VALUE} AS v FROM bl_rows",
    f"DECLARE c CURSOR FOR SELECT {VALUE} FROM bl_rows WHERE id > 4990 FOR UPDATE; FETCH ALL FROM c",
]


def connect(url):
    return psycopg.connect(url, autocommit=True)


def outcome(db, sql):
    try:
        cursor = db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    while cursor.nextset():
        pass
    return cursor.statusmessage, sorted(cursor.fetchall(), key=repr) if cursor.description else None


def is_held(url, rows):
    with connect(url) as db:
        return outcome(db, f"SELECT FROM {rows} FOR UPDATE NOWAIT") == "55P03"


def story(url, sql, level):
    """Beside a holder of the subquery's row, and then alone: what it gives, saves and holds."""
    with connect(url) as db, connect(url) as holder:
        db.execute(MADE)
        holder.execute("BEGIN; SELECT FROM bl_held FOR UPDATE")
        db.execute(f"BEGIN ISOLATION LEVEL {level}")
        seen = [outcome(db, sql)]
        db.execute("ROLLBACK")
        holder.execute("ROLLBACK")
        db.execute(f"BEGIN ISOLATION LEVEL {level}")
        seen += [outcome(db, sql), is_held(url, "bl_held"), is_held(url, "bl_free WHERE id = 8") and FREE in sql]
        db.execute("COMMIT")
        saved = "SELECT count(*), sum(v), (SELECT (count(*), sum(v))::text FROM bl_new) FROM bl_rows"
        return [*seen, outcome(db, saved)]


@pytest.mark.parametrize("reaching", [0, 5000])
@pytest.mark.parametrize("sql", STATEMENTS)
def test_it_locks_only_if_a_row_reaches_it(url, postgres_url, sql, reaching):
    sql = sql.format(reaching)
    assert story(url, sql, "READ COMMITTED") == story(postgres_url, sql, "READ COMMITTED")


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("reaching", [0, 5000])
@pytest.mark.parametrize("sql", [f"SELECT {VALUE} FROM bl_rows", f"UPDATE bl_rows SET v = {VALUE} WHERE id > 4990"])
def test_so_it_is_at_every_level(url, postgres_url, sql, reaching, level):
    sql = sql.format(reaching)
    assert story(url, sql, level) == story(postgres_url, sql, level)


def test_a_serializable_read_still_leases_its_own_rows(url):
    with connect(url) as db:
        db.execute(MADE)
        db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        db.execute(f"SELECT {VALUE.format(0)} FROM bl_rows WHERE id = 1")
        db.execute("SELECT FROM bl_rows WHERE id = 2")
        assert [is_held(url, f"bl_rows WHERE id = {id}") for id in (1, 2, 3)] == [True, True, False]


def after_waiting(url, held, sql, then):
    """The outcomes of `sql`, which waits for a transaction that has run `held`, and of what that runs meanwhile."""
    with connect(url) as db, connect(url) as other, ThreadPoolExecutor() as pool:
        db.execute(MADE)
        other.execute(f"BEGIN; {held}")
        db.execute("BEGIN; SELECT FROM bl_free FOR UPDATE")
        waiter = pool.submit(outcome, db, sql)
        time.sleep(0.5)
        meanwhile = outcome(other, then)
        other.execute("COMMIT")
        return waiter.result(), meanwhile, is_held(url, "bl_held")


def test_a_row_that_changes_meanwhile_reaches_it(url, postgres_url):
    sql = f"UPDATE bl_rows SET v = coalesce(v, {LOCK}) WHERE id = 1 RETURNING v"
    steps = ("UPDATE bl_rows SET v = NULL WHERE id = 1", sql, "SELECT 1")
    assert after_waiting(url, *steps) == after_waiting(postgres_url, *steps)


def test_it_waits_before_the_row_is_leased(url, postgres_url):
    sql = "UPDATE bl_rows SET v = CASE WHEN id = 1 THEN (SELECT id FROM bl_held FOR UPDATE) END WHERE id = 1"
    steps = ("SELECT FROM bl_held FOR UPDATE", sql, "SELECT v FROM bl_rows WHERE id = 1 FOR UPDATE NOWAIT")
    assert after_waiting(url, *steps) == after_waiting(postgres_url, *steps)


def test_a_cursor_that_cannot_start_again_reports_a_conflict(url):
    with connect(url) as db, connect(url) as other:
        db.execute(MADE)
        db.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT coalesce(v, {LOCK}) FROM bl_rows ORDER BY id FOR UPDATE")
        assert outcome(db, "FETCH c") == ("FETCH 1", [(1,)])
        other.execute("UPDATE bl_rows SET v = NULL WHERE id = 2")
        assert outcome(db, "FETCH c") == "40001"


def test_a_random_branch_keeps_its_odds(url):
    with connect(url) as db:
        db.execute(MADE)
        sql = f"SELECT CASE WHEN r < 0.5 THEN {LOCK} END FROM (SELECT random() r FROM bl_free OFFSET 0) s"
        reached = sum(db.execute(sql).fetchone() == (7,) for _ in range(400))
        # Six standard deviations. A second draw would make it 100 or 300.
        assert 140 <= reached <= 260
