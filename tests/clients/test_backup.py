"""A backup under load is one snapshot, DuckDB reads it, and a new cluster takes it over."""

import json
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import psycopg
import pytest
from conftest import new_cluster, run
from psycopg.conninfo import make_conninfo
from test_psycopg import ROW, SENT, create

SCHEMA = """
CREATE TABLE accounts (id serial PRIMARY KEY, balance numeric(12,2) NOT NULL DEFAULT 0 CHECK (balance > -1e9));
CREATE TABLE transfers (id bigint GENERATED ALWAYS AS IDENTITY, payer int, amount numeric(12,2));
CREATE INDEX ON transfers (payer);
CREATE TABLE "Odd / name" (id int PRIMARY KEY, gone int, code char(3) UNIQUE);
ALTER TABLE "Odd / name" DROP COLUMN gone;
ALTER TABLE "Odd / name" SET (require_lease = true);
CREATE TABLE labelled (s text COLLATE "C" CONSTRAINT needed NOT NULL CONSTRAINT twin CHECK (s <> ''));
CREATE UNIQUE INDEX twin ON labelled (s);
CREATE VIEW collated AS TABLE labelled;
CREATE VIEW owing AS SELECT id FROM accounts WHERE balance < 0;
CREATE VIEW debtors AS SELECT count(*) FROM owing;
CREATE ROLE analyst LOGIN PASSWORD 'only reads';
GRANT SELECT ON accounts TO analyst;
ALTER TABLE transfers OWNER TO analyst;
REVOKE DELETE ON transfers FROM analyst;
"""
# Each transfer is taken from an account in the same transaction.
IMBALANCE = "SELECT (SELECT sum(balance) FROM {}) + (SELECT sum(amount) FROM {})"


def transfer(url, started, stop):
    with psycopg.connect(url, autocommit=True) as db:
        while not stop.is_set():
            payer, amount = random.randint(1, 50_000), Decimal(random.randint(1, 9999)) / 100
            with db.transaction():
                db.execute("UPDATE accounts SET balance = balance - %s WHERE id = %s", (amount, payer))
                db.execute("INSERT INTO transfers (payer, amount) VALUES (%s, %s)", (payer, amount))
            started.set()


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    """A backup that was taken under load, a token from before it, and the definitions that it should hold."""
    path = tmp_path_factory.mktemp("source") / "backup"
    with new_cluster() as cluster, psycopg.connect(cluster.urls[0], autocommit=True) as db:
        db.execute(SCHEMA)
        db.execute("INSERT INTO accounts (balance) SELECT 0 FROM generate_series(1, 50000)")
        create(db, "every_type")
        db.execute(f"INSERT INTO every_type VALUES ({', '.join(['%s'] * len(SENT))})", SENT)
        # This cluster's clock runs a day ahead, so the passing of time cannot be what makes tokens rise.
        db.execute("SELECT leasegrid_clock(leasegrid_clock(0) + 86400000000 * 4096)")
        [(token,)] = db.execute("SELECT lease_acquire('every_type', -7, ttl => '1ms')")
        started, stop = threading.Event(), threading.Event()
        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(transfer, url, started, stop) for url in cluster.urls]
            try:
                assert started.wait(60)
                cluster.command("backup", path)
            finally:
                stop.set()
        for writer in writers:
            writer.result()
        [(definitions,)] = db.execute("SELECT leasegrid_definitions()")
    return path, token, definitions


def test_duckdb_reads_one_snapshot(source):
    accounts, transfers, types = (f"'{source[0]}/{name}/*.parquet'" for name in ("accounts", "transfers", "every_type"))
    assert duckdb.sql(IMBALANCE.format(accounts, transfers)).fetchall() == [(0,)]
    assert duckdb.sql(f"SELECT count(*) FROM {accounts}").fetchall() == [(50_000,)]
    assert duckdb.sql(f"SELECT c2, c4, c5, c9 FROM {types}").fetchall() == [(ROW[2], str(ROW[4]), ROW[5], ROW[9])]


def test_a_new_cluster_carries_on(source, own_cluster):
    path, old_token, definitions = source
    own_cluster.command("restore", "--trust-dates", path)
    with psycopg.connect(own_cluster.urls[4], autocommit=True) as db:
        [(restored,)] = db.execute("SELECT leasegrid_definitions()")
        assert {**restored, "roles": None} == {**definitions, "roles": None}
        assert db.execute(IMBALANCE.format("accounts", "transfers")).fetchall() == [(0,)]
        assert db.execute("SELECT * FROM every_type").fetchall() == [ROW]
        assert db.execute("SELECT lease_acquire('every_type', -7)").fetchone()[0] > old_token
        assert db.execute("INSERT INTO accounts DEFAULT VALUES RETURNING id").fetchone() == (50_001,)
        [(highest,)] = db.execute("SELECT max(id) FROM transfers")
        assert db.execute("INSERT INTO transfers DEFAULT VALUES RETURNING id").fetchone()[0] > highest
        with pytest.raises(psycopg.errors.DuplicateObject):
            db.execute("ALTER TABLE labelled ADD CONSTRAINT needed CHECK (true)")
        with pytest.raises(psycopg.errors.InvalidTableDefinition):
            db.execute('CREATE OR REPLACE VIEW collated AS SELECT s COLLATE "POSIX" AS s FROM labelled')
    as_analyst = make_conninfo(own_cluster.urls[0], user="analyst", password="only reads")
    with psycopg.connect(as_analyst, autocommit=True) as db:
        assert db.execute("SELECT count(*) FROM accounts").fetchone() == (50_001,)
        for forbidden in ("DELETE FROM accounts", "DELETE FROM transfers", "SELECT leasegrid_definitions()"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                db.execute(forbidden)
    with pytest.raises(AssertionError, match="already has"):
        own_cluster.command("restore", "--trust-dates", path)


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def raise_version(path):
    path.write_text(json.dumps({**json.loads(path.read_text()), "version": 99}))
    (path.parent / "SHA256SUMS").write_text(run("sha256sum", path.name, cwd=path.parent))


@pytest.mark.parametrize(
    ("file", "harm", "message"),
    [
        ("accounts/00000.parquet", flip_a_bit, "damaged: accounts/00000.parquet"),
        ("manifest.json", flip_a_bit, "damaged: manifest.json"),
        ("transfers/00000.parquet", lambda path: path.unlink(), "partial"),
        ("SHA256SUMS", lambda path: path.unlink(), "not a complete backup"),
        ("manifest.json", raise_version, "version 99 is unknown"),
    ],
)
def test_a_bad_backup_is_refused_before_anything_is_loaded(source, cluster, db, tmp_path, file, harm, message):
    harm(shutil.copytree(source[0], tmp_path / "copy") / file)
    with pytest.raises(AssertionError, match=message):
        cluster.command("restore", "--trust-dates", tmp_path / "copy")
    assert db.execute("SELECT to_regclass('accounts')").fetchone() == (None,)
