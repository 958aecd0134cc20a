"""What a pipeline's statements may undo and wait for, here and in PostgreSQL."""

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
