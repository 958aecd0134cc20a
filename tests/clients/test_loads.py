"""A load waits and fails as a small write does. On the shrunk cluster a hundred rows make one."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors

LOAD = "INSERT INTO t SELECT g, g, 0 FROM generate_series(1, 100) g"


@pytest.fixture
def pair(shrunk_cluster):
    one, other = (psycopg.connect(url, autocommit=True) for url in shrunk_cluster.urls[:2])
    with one, other:
        one.execute("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, kind int); CREATE INDEX ON t (kind)")
        yield one, other
        for db in one, other:
            db.execute("ROLLBACK; SELECT lease_release()")
        one.execute("DROP TABLE t")


def test_a_hundred_rows_make_a_load(pair):
    loader, other = pair
    loader.execute(f"BEGIN; {LOAD}")
    assert other.execute("SELECT count(*) FROM leasegrid.loads").fetchone()[0] >= 3


@pytest.mark.parametrize("row", ["(50, -1, 0)", "(-1, 50, 0)"])
@pytest.mark.parametrize(("end", "error"), [("COMMIT", type(None)), ("ROLLBACK", errors.UniqueViolation)])
def test_a_load_waits_for_whoever_is_deleting_its_key(pair, row, end, error):
    loader, other = pair
    other.execute(f"INSERT INTO t VALUES {row}")
    other.execute("BEGIN; DELETE FROM t WHERE kind = 0")
    with ThreadPoolExecutor() as pool:
        load = pool.submit(loader.execute, LOAD)
        other.execute(f"SELECT pg_sleep(1); {end}")
        assert isinstance(load.exception(), error)


@pytest.mark.parametrize("change", ["DELETE FROM t", "DELETE FROM t WHERE kind = 0", "UPDATE t SET code = -code"])
def test_an_insert_waits_for_a_load_that_frees_its_value(pair, change):
    loader, other = pair
    loader.execute(LOAD)
    loader.execute(f"BEGIN; {change}")
    with pytest.raises(errors.LockNotAvailable):
        other.execute("SET lock_timeout = 200; INSERT INTO t VALUES (500, 50, 0) ON CONFLICT (code) DO NOTHING")
    loader.execute("COMMIT")
    other.execute("INSERT INTO t VALUES (500, 50, 0)")


def test_the_entry_of_a_rival_leads_to_no_loaded_row(pair):
    loader, other = pair
    loader.execute(f"BEGIN; {LOAD}")
    other.execute("INSERT INTO t VALUES (50, 500, 7)")
    for where in "kind = 7", "code = 500", "kind > 0 ORDER BY kind LIMIT 1 FOR UPDATE":
        for columns in "*", "id":
            assert loader.execute(f"SELECT {columns} FROM t WHERE {where}").fetchall() == [], where
    with pytest.raises(errors.UniqueViolation):
        loader.execute("COMMIT")


def test_a_load_does_not_commit_under_a_shared_lease_that_it_borrows_later(pair):
    loader, other = pair
    (token,) = other.execute("SELECT lease_acquire('t', 50, mode => 'shared', ttl => '1 min')").fetchone()
    loader.execute(f"BEGIN; {LOAD}; SELECT lease_use('t', 50, {token})")
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        loader.execute("COMMIT")


def test_a_loaded_key_cannot_be_acquired(pair):
    loader, _ = pair
    loader.execute(f"BEGIN; {LOAD}; SELECT lease_acquire('t', 101)")
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        loader.execute("SELECT lease_acquire('t', 50)")
