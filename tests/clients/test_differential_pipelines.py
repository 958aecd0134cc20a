"""What a pipeline's statements may undo and wait for, here and in PostgreSQL."""

import time

import psycopg
import pytest
from psycopg import pq


@pytest.fixture(params=["ours", "theirs"])
def server(request, url, postgres_url):
    url = url if request.param == "ours" else postgres_url
    with connect(url) as db:
        db.execute("""DROP TABLE IF EXISTS pipe_a, pipe_b, pipe_u;
            CREATE TABLE pipe_a (id int PRIMARY KEY); CREATE TABLE pipe_b (id int PRIMARY KEY);
            CREATE TABLE pipe_u (id int PRIMARY KEY, email text UNIQUE)""")
        yield url
        db.execute("DROP TABLE pipe_a, pipe_b, pipe_u")


def connect(url):
    return psycopg.connect(url, autocommit=True, prepare_threshold=None)


def send(db, statements):
    db.pgconn.enter_pipeline_mode()
    for sql in statements:
        name, *values = [sql] if isinstance(sql, str) else sql
        if values:
            db.pgconn.send_query_prepared(name.encode(), [str(value).encode() for value in values])
        else:
            db.pgconn.send_query_params(sql.encode(), [])
    db.pgconn.pipeline_sync()
    while db.pgconn.flush():
        pass


def errors(db):
    found = []
    while not (result := db.pgconn.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
        if result and (state := result.error_field(pq.DiagnosticField.SQLSTATE)):
            found.append(state.decode())
    db.pgconn.exit_pipeline_mode()
    return found


def pipeline(db, *statements):
    send(db, statements)
    return errors(db)


@pytest.mark.parametrize(("then", "failures"), [("SELECT 1 / 0", ["22012"]), ("ROLLBACK", [])])
def test_nothing_later_undoes_discard_all(server, then, failures):
    with connect(server) as db:
        db.execute("SET app.tenant = 'first'; SET default_transaction_read_only = on")
        assert pipeline(db, "DISCARD ALL", "INSERT INTO pipe_a VALUES (1)", then) == failures
        assert not db.execute("SELECT current_setting('app.tenant', true)").fetchone()[0]
        assert db.execute("SELECT * FROM pipe_a").fetchall() == []


def test_nothing_later_undoes_a_concurrent_change_of_an_index(url):
    indexes = "SELECT count(*) FROM pg_indexes WHERE indexname = 'pipe_i'"
    with connect(url) as db:
        db.execute("CREATE TABLE pipe_c (id int PRIMARY KEY, n int)")
        for change, left in (
            ("CREATE INDEX CONCURRENTLY pipe_i ON pipe_c (n)", 1),
            ("DROP INDEX CONCURRENTLY pipe_i", 0),
        ):
            assert pipeline(db, "SET lock_timeout = '1h'", change) == ["25001"]
            with pytest.raises(psycopg.errors.ActiveSqlTransaction):
                db.execute(f"{change}; SELECT 1")
            assert pipeline(db, change, "INSERT INTO pipe_c VALUES (1)", "SELECT 1 / 0") == ["22012"]
            assert db.execute(indexes).fetchone() == (left,)
            assert db.execute("SELECT * FROM pipe_c").fetchall() == []
        db.execute("DROP TABLE pipe_c")


PREPARED = {
    "a": "INSERT INTO pipe_a VALUES ($1)",
    "b": "INSERT INTO pipe_b VALUES ($1)",
    "u": "INSERT INTO pipe_u VALUES ($1, $2)",
    "set": "UPDATE pipe_u SET email = $2 WHERE id = $1",
}


def prepare(*dbs):
    for db in dbs:
        db.execute("SELECT FROM pipe_a, pipe_b, pipe_u")
        for name, sql in PREPARED.items():
            assert db.pgconn.prepare(name.encode(), sql.encode()).status == pq.ExecStatus.COMMAND_OK


def until_waiting(watcher, db):
    waits = f"SELECT FROM pg_stat_activity WHERE pid = {db.info.backend_pid} AND wait_event_type = 'Lock'"
    seen, end = 0, time.monotonic() + 60
    # A lease that is granted at once also shows as a wait, for a moment.
    while seen < 5:
        assert time.monotonic() < end, "the batch never waited"
        seen = seen + 1 if watcher.execute(waits).rowcount else 0
        time.sleep(0.02)


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN; SELECT 1"])
@pytest.mark.parametrize(
    ("batch", "rival"),
    [
        ([("a", 5), ("a", 4)], None),
        ([("a", 1), ("b", 1)], None),
        ([("b", 1), ("a", 1)], None),
        ([("u", 1, "z"), ("u", 2, "y")], [("u", 3, "z"), ("u", 4, "y")]),
        ([("u", 1, "y"), ("u", 2, "z")], [("u", 3, "y"), ("u", 2, "x")]),
        ([("set", 8, "z"), ("set", 9, "y")], [("u", 3, "z"), ("u", 4, "y")]),
    ],
)
def test_a_batch_waits_in_its_clients_order(server, begin, batch, rival):
    first, second = rival or batch
    with connect(server) as ours, connect(server) as other, connect(server) as watcher:
        watcher.execute("INSERT INTO pipe_u VALUES (8, 'a'), (9, 'b')")
        prepare(ours, other)
        assert pipeline(other, "BEGIN", first) == []
        ours.execute(begin)
        send(ours, batch)
        until_waiting(watcher, ours)
        failures = pipeline(other, second)
        other.execute("ROLLBACK")
        assert failures + errors(ours) == []
        ours.execute("COMMIT")


def test_a_batch_that_begins_its_transaction_holds_no_later_key_while_it_waits(server):
    """All three go by the order 5, 6, 4."""
    with connect(server) as ours, connect(server) as older, connect(server) as younger, connect(server) as watcher:
        prepare(ours, older, younger)
        assert pipeline(older, "BEGIN", ("a", 5)) == []
        ours.execute("BEGIN")
        send(ours, [("a", 5), ("a", 4)])
        until_waiting(watcher, ours)
        younger.execute("BEGIN; INSERT INTO pipe_a VALUES (6)")
        send(older, [("a", 6), "ROLLBACK"])
        until_waiting(watcher, older)
        failures = pipeline(younger, ("a", 4))
        younger.execute("ROLLBACK")
        assert failures + errors(older) + errors(ours) == []
        ours.execute("COMMIT")
