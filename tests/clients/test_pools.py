"""Leases through pools: the forms of SQL that suit them, and the libraries in clients/."""

import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
import sqlalchemy
from conftest import ROOT, free_ports, run
from psycopg_pool import ConnectionPool

sys.path.insert(0, str(ROOT / "clients/python"))
from leasegrid import Lease  # noqa: E402

KEY = (7, "it's")
ROW = "id = 7 AND part = 'it''s'"
# A starved host must not end a lease that the test means to keep.
TERMS = {"ttl": 9, "wait": 60}
BOUNCER = """[databases]
leasegrid = host={url.hostname} port={url.port} user={url.username} password={url.password}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_round_robin = 1
"""


@pytest.fixture
def table(db):
    name = f"parcels_{uuid.uuid4().hex}"
    db.execute(f"CREATE TABLE {name} (id int, part text, n int, PRIMARY KEY (id, part))")
    db.execute(f"INSERT INTO {name} VALUES (%s, %s, 0)", KEY)
    db.execute(f"ALTER TABLE {name} SET (require_lease = true)")
    return name


def count(db, table):
    return db.execute(f"SELECT n FROM {table} WHERE {ROW}").fetchone()[0]


def state_of(work, *arguments, **options):
    with pytest.raises(psycopg.Error) as failure:
        work(*arguments, **options)
    return failure.value.sqlstate


@contextmanager
def psycopg_pool(url):
    with ConnectionPool(url, min_size=6) as pool:
        yield pool.connection


@contextmanager
def sqlalchemy_pool(url):
    engine = sqlalchemy.create_engine(url.replace("postgresql://", "postgresql+psycopg://"))
    yield lambda: closing(engine.raw_connection())
    engine.dispose()


@contextmanager
def pgbouncer(url):
    port = free_ports()
    with tempfile.NamedTemporaryFile("w") as config:
        Path(config.name).chmod(0o644)
        print(BOUNCER.format(url=urlsplit(url), port=port), file=config, flush=True)
        with subprocess.Popen(["pgbouncer", "-q", *["-u", "nobody"] * (os.getuid() == 0), config.name]) as process:
            try:
                while not listens(port):
                    assert process.poll() is None
                    time.sleep(0.05)
                yield lambda: psycopg.connect(f"postgresql://leasegrid@127.0.0.1:{port}/leasegrid")
            finally:
                process.kill()


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def add_one(borrow, held, table):
    with borrow() as db, closing(db.cursor()) as cursor:
        held.use(db)
        [n] = cursor.execute(f"SELECT n FROM {table} WHERE {ROW}").fetchone()
        cursor.execute(f"UPDATE {table} SET n = %s WHERE {ROW}", [n + 1])
        db.commit()


@pytest.mark.parametrize("pool", [psycopg_pool, sqlalchemy_pool, pgbouncer])
def test_the_python_library(pool, url, db, table):
    with pool(url) as borrow, ThreadPoolExecutor(4) as workers:

        def take_a_turn(_):
            with Lease(borrow, table, KEY, **TERMS) as held:
                add_one(borrow, held, table)
                return held

        turns = list(workers.map(take_a_turn, range(20)))
        assert count(db, table) == len({held.token for held in turns}) == 20

        told = threading.Event()
        with Lease(borrow, table, KEY, on_loss=told.set, **TERMS) as held:
            assert state_of(Lease, borrow, table, KEY, wait=0) == "55P03"
            db.execute(f"SELECT lease_revoke('{table}', ROW(%s, %s))", KEY)
            assert told.wait(60) and held.lost.is_set()
            assert state_of(add_one, borrow, held, table) == "55L01"
            for _ in range(10):
                with borrow() as other:
                    assert count(other.cursor(), table) == 20
        assert not any(held.lost.is_set() for held in turns)


@pytest.mark.parametrize("pool", [psycopg_pool, sqlalchemy_pool])
def test_use_needs_a_transaction(pool, url, table):
    with pool(url) as borrow, Lease(borrow, table, KEY, **TERMS) as held, borrow() as lent:
        db = lent.cursor().connection
        db.autocommit = True
        assert state_of(held.use, lent) == "25P01"
        with db.transaction():
            held.use(lent)
            db.execute(f"UPDATE {table} SET n = 1 WHERE {ROW}")


@pytest.mark.parametrize("cursors", [psycopg.Cursor, psycopg.ClientCursor, psycopg.RawCursor])
def test_a_connection_may_have_any_factories(cursors, url, db, table):
    def borrow():
        return psycopg.connect(url, cursor_factory=cursors, row_factory=psycopg.rows.dict_row)

    with Lease(borrow, table, KEY, **TERMS) as held, borrow() as lent:
        held.use(lent)
        lent.execute(f"UPDATE {table} SET n = 1 WHERE {ROW}")
    assert count(db, table) == 1


def test_a_lease_is_renewed_past_its_term_while_more_wait_than_there_are_connections(url, db, table):
    with psycopg_pool(url) as borrow, Lease(borrow, table, KEY, **TERMS) as held, ThreadPoolExecutor(12) as waiters:
        states = waiters.map(lambda _: state_of(Lease, borrow, table, KEY, wait=TERMS["ttl"] + 1), range(12))
        assert set(states) == {"55P03"} and not held.lost.is_set()
        add_one(borrow, held, table)
    assert count(db, table) == 1


def test_a_waiter_gives_the_only_connection_to_a_renewal_and_a_release(url, table):
    with ConnectionPool(url, min_size=1) as pool, ThreadPoolExecutor(1) as waiter:
        with Lease(pool.connection, table, KEY, **TERMS) as held:
            successor = waiter.submit(Lease, pool.connection, table, KEY, **TERMS)
            assert not held.lost.wait(TERMS["ttl"] + 1) and not successor.done()
        successor.result().release()


def test_a_loss_is_told_while_the_renewal_hangs(db, table):
    lent = threading.Semaphore(1)

    def borrow():
        lent.acquire()
        return nullcontext(db)

    assert Lease(borrow, table, 7, ttl=1, wait=60).lost.wait(60)


def test_an_acquire_whose_reply_was_lost_gets_the_same_lease(db, table):
    tries = []

    @contextmanager
    def borrow():
        yield db
        tries.append(db.execute("SELECT token FROM leasegrid.leases WHERE table_name = %s", [table]).fetchall())
        if len(tries) == 1:
            raise psycopg.OperationalError("the connection is lost")

    with Lease(borrow, table, KEY, ttl=600, wait=60) as held:
        assert tries == [[(held.token,)]] * 2


def test_the_java_library(url, db, table, tmp_path):
    jars = [f"/usr/share/java/{name}.jar" for name in ("postgresql", "HikariCP", "slf4j-api")]
    path, parts = ":".join([*jars, str(tmp_path)]), urlsplit(url)
    run(
        "javac",
        "-cp",
        path,
        "-d",
        tmp_path,
        ROOT / "clients/java/leasegrid/Lease.java",
        ROOT / "tests/clients/Pooled.java",
    )
    address = f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}"
    assert run("java", "-cp", path, "Pooled", address, parts.username, parts.password, table) == "ok\n"
    assert count(db, table) == 1


@pytest.mark.parametrize("fast_paths", ["on", "off"])
@pytest.mark.parametrize(
    ("write", "rows"),
    [
        (f"UPDATE {{}} SET n = n + 1 FROM held WHERE {ROW}", [(1,)]),
        (f"DELETE FROM {{}} USING held WHERE {ROW}", []),
        ("INSERT INTO {} SELECT 7, 'it''s', 5 FROM held ON CONFLICT (id, part) DO UPDATE SET n = excluded.n", [(5,)]),
    ],
)
def test_one_statement_uses_a_token(write, rows, fast_paths, db, table):
    warnings = []
    db.add_notice_handler(lambda notice: warnings.append(notice.sqlstate))
    db.execute(f"SET leasegrid.fast_paths = {fast_paths}")
    name = f"'{table}', ROW(%s, %s)"
    [token] = db.execute(f"SELECT lease_acquire({name}, ttl => '1h', attach => false)", KEY).fetchone()
    sql = f"WITH held AS (SELECT lease_use({name}, %s)) {write.format(table)}"
    assert db.execute(sql, [*KEY, token]).rowcount == 1 and not warnings
    db.execute(f"SELECT lease_use({name}, %s)", [*KEY, token])
    assert warnings == ["25P01"]
    db.execute(f"SELECT lease_release({name}, %s)", [*KEY, token])
    assert state_of(db.execute, sql, [*KEY, token]) == "55L01"
    assert db.execute(f"SELECT n FROM {table}").fetchall() == rows


@pytest.mark.parametrize("fast_paths", ["on", "off"])
def test_a_lone_write_has_every_check_of_its_token(fast_paths, url, db):
    table = f"crates_{uuid.uuid4().hex}"
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, n int CHECK (n < 9), label text)")
    db.execute(f"INSERT INTO {table} SELECT g, 0, repeat('x', (g / 6) * 2000000) FROM generate_series(1, 6) g")
    db.execute(f"SET leasegrid.fast_paths = {fast_paths}")

    def acquire(keys, call="lease_acquire", terms=""):
        return db.execute(f"SELECT {call}('{table}', {keys}, ttl => '1h', attach => false{terms})").fetchone()[0]

    def add(named, token, row, amount=1, by=db):
        sql = f"""WITH held AS (SELECT lease_use('{table}', %s, %s))
            UPDATE {table} SET n = n + %s, label = upper(label) FROM held WHERE id = %s RETURNING n"""
        return by.execute(sql, [named, token, amount, row]).fetchall()

    one, shared, large, missing = acquire(1), acquire(2, terms=", mode => 'shared'"), acquire(6), acquire(7)
    several = acquire("3, 5", "lease_acquire_range")
    assert add(1, one, 1) == add(1, one, 5) == add(3, several, 4) == add(6, large, 6) == [(1,)]
    assert add(7, missing, 7) == add(1, one, None) == []
    assert state_of(add, 1, one, 1, 10) == "23514"
    assert state_of(add, 2, shared, 2) == "55000"
    assert state_of(add, 1, large, 1) == state_of(add, 5, one, 5) == "55L01"

    with psycopg.connect(url) as earlier:
        earlier.execute(f"SELECT lease_use('{table}', 1, %s)", [one])
        earlier.execute(f"UPDATE {table} SET n = 8 WHERE id = 1")
        assert add(1, one, 1) == [(2,)]
        assert state_of(earlier.commit) == "55L01"

    db.execute(f"CREATE USER {table} PASSWORD 'p'; GRANT ALL ON {table} TO {table}")
    with psycopg.connect(url, user=table, password="p", autocommit=True) as stranger:
        assert state_of(add, 1, one, 1, by=stranger) == "42501"
    assert db.execute("SELECT lease_renew()").fetchone() == (0,)
    assert db.execute(f"SELECT array_agg(n ORDER BY id) FROM {table}").fetchone() == ([2, 0, 0, 1, 1, 1],)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_a_statement_with_two_writes_does_not_wait_for_its_own_token(level, db, table):
    db.execute(f"CREATE TABLE {table}_log (id int PRIMARY KEY, n int); INSERT INTO {table}_log VALUES (1, 0)")
    db.execute(f"SET default_transaction_isolation = '{level}'; SET lock_timeout = '60s'")
    name = f"'{table}', ROW(%s, %s)"
    [token] = db.execute(f"SELECT lease_acquire({name}, ttl => '1h', attach => false)", KEY).fetchone()
    sql = f"""WITH held AS (SELECT lease_use({name}, %s)), logged AS (UPDATE {table}_log SET n = n + 1 WHERE id = 1)
        UPDATE {table} SET n = n + 1 FROM held WHERE {ROW}"""
    assert db.execute(sql, [*KEY, token]).rowcount == 1
    db.execute(f"SELECT lease_release({name}, %s)", [*KEY, token])
    assert state_of(db.execute, sql, [*KEY, token]) == "55L01"
    assert db.execute(f"SELECT n FROM {table} UNION ALL SELECT n FROM {table}_log").fetchall() == [(1,), (1,)]


def test_a_role_can_default_to_detached_leases(url, db, table):
    db.execute(f"CREATE USER {table} PASSWORD 'p'; GRANT ALL ON {table} TO {table}")
    db.execute(f"ALTER ROLE {table} SET leasegrid.attach_leases = off")
    with psycopg.connect(url, user=table, password="p", autocommit=True) as pooled:
        pooled.execute(f"SELECT lease_acquire('{table}', 7, ttl => '1h')")
        assert pooled.execute("SELECT lease_renew()").fetchone() == (0,)
        db.execute(f"SELECT lease_revoke('{table}', 7)")
        assert count(pooled, table) == 0

        pooled.execute(f"SELECT lease_acquire('{table}', 7, ttl => '1h', attach => true)")
        db.execute(f"SELECT lease_revoke('{table}', 7)")
        with pytest.raises(psycopg.Error) as failure:
            count(pooled, table)
        assert failure.value.sqlstate == "55L01" and "attach => false" in failure.value.diag.message_hint
        pooled.execute("SELECT lease_release()")
        assert count(pooled, table) == 0
