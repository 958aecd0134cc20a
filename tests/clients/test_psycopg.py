"""psycopg 3: text and binary values, pipelines, cursors, COPY, cancelling and leases."""

import datetime as dt
import threading
import uuid
from decimal import Decimal

import psycopg
import pytest
from psycopg.types.json import Jsonb

VALUES = {
    "bool": True,
    "int2": -7,
    "int8": 2**63 - 1,
    "float8": 0.1,
    "numeric": Decimal("-12345678901234567890123456789012345678901.050"),
    "text": "é\t\\'\n",
    "bytea": b"\x00\xff",
    "date": dt.date(1, 1, 1),
    "time": dt.time(23, 59, 59, 999999),
    "timestamp": dt.datetime(3000, 1, 2, 3, 4, 5, 6),
    "timestamptz": dt.datetime(2027, 1, 5, tzinfo=dt.timezone(dt.timedelta(hours=-5))),
    "interval": dt.timedelta(days=-1, microseconds=1),
    "uuid": uuid.UUID(int=7),
    "jsonb": {"a": [1, None, "é"]},
    "int8[]": [1, None, 2**40],
    "text[]": ["a b", "", None, 'q"'],
}
ROW = tuple(VALUES.values())
SENT = [Jsonb(value) if isinstance(value, dict) else value for value in ROW]


def create(db, table):
    db.execute(f"CREATE TABLE {table} ({', '.join(f'c{n} {ty}' for n, ty in enumerate(VALUES))}, PRIMARY KEY (c1))")


@pytest.mark.parametrize("form", ["t", "b"])
def test_every_type_comes_back(db, form):
    create(db, table := f"psycopg_types_{form}")
    db.execute(f"INSERT INTO {table} VALUES ({', '.join([f'%{form}'] * len(SENT))})", SENT)
    for where in ("c1 = -7", "c0 ORDER BY c2 + 0"):
        assert db.execute(f"SELECT * FROM {table} WHERE {where}", binary=form == "b").fetchall() == [ROW]


@pytest.mark.parametrize("form", ["text", "binary"])
def test_copy_in_and_out(db, form):
    create(db, table := f"psycopg_copy_{form}")
    with db.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {form})") as copy:
        copy.set_types(list(VALUES))
        copy.write_row(SENT)
    with db.cursor().copy(f"COPY {table} TO STDOUT (FORMAT {form})") as copy:
        copy.set_types(list(VALUES))
        assert list(copy.rows()) == [ROW]


def test_pipelines_savepoints_and_cursors(db):
    db.execute("CREATE TABLE psycopg_many (id int PRIMARY KEY)")
    with db.transaction():
        db.cursor().executemany("INSERT INTO psycopg_many VALUES (%s)", [(n,) for n in range(500)])
        with pytest.raises(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO psycopg_many VALUES (500), (7)")
        with db.cursor("named") as cursor:
            cursor.execute("SELECT id FROM psycopg_many WHERE id >= %s ORDER BY id", (100,))
            cursor.scroll(10)
            assert cursor.fetchmany(2) == [(110,), (111,)]
            assert len(cursor.fetchall()) == 388
    with pytest.raises(psycopg.errors.DivisionByZero), db.pipeline():
        db.execute("DELETE FROM psycopg_many WHERE id = 1")
        db.execute("SELECT 1 / id FROM psycopg_many WHERE id = 0")
    assert db.execute("SELECT count(*) FROM psycopg_many").fetchone() == (500,)


def test_a_statement_can_be_cancelled(db):
    stopped = threading.Event()

    def keep_cancelling():
        while not stopped.wait(0.2):
            db.cancel_safe()

    canceller = threading.Thread(target=keep_cancelling)
    canceller.start()
    with pytest.raises(psycopg.errors.QueryCanceled):
        db.execute("SELECT pg_sleep(100)")
    stopped.set()
    canceller.join()
    assert db.execute("SELECT 1").fetchone() == (1,)


def test_a_holder_that_lost_its_lease_cannot_write(db, cluster):
    db.execute("CREATE TABLE psycopg_leased (id bigint PRIMARY KEY, n int); INSERT INTO psycopg_leased VALUES (42, 0)")
    acquire = "SELECT lease_acquire(%s, %s, ttl => %s, wait => '60s')"
    [(stale,)] = db.execute(acquire, ("psycopg_leased", 42, dt.timedelta(milliseconds=200)))
    with psycopg.connect(cluster.urls[-1], autocommit=True) as successor:
        [(token,)] = successor.execute(acquire, ("psycopg_leased", "42", "60s"))
        with pytest.raises(psycopg.OperationalError) as refused:
            db.execute("UPDATE psycopg_leased SET n = 100 WHERE id = %s", (42,))
        assert refused.value.sqlstate == "55L01" and token > stale
        assert successor.execute("UPDATE psycopg_leased SET n = n + 1 WHERE id = 42 RETURNING n").fetchone() == (1,)


def test_an_md5_hash_is_not_taken_for_a_password(db, url):
    hashed = db.pgconn.encrypt_password(b"secret", b"hashed", b"md5").decode()
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute(f"CREATE USER hashed PASSWORD '{hashed}'")
    db.execute(f"CREATE USER hashed PASSWORD '{hashed}0'")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute(f"ALTER USER hashed PASSWORD '{hashed}'")
    psycopg.connect(url, user="hashed", password=f"{hashed}0").close()
    db.execute("DROP USER hashed")
