"""A slot gets all of a transaction that mixes writes with definitions, as PostgreSQL's does, or the commit is refused.
See docs/generated-tests.md."""

import random
from collections import Counter
from contextlib import ExitStack, contextmanager

import psycopg
import pytest
from conftest import new_cluster, new_postgres
from generated.definitions.author import choose
from generated.search import seeds
from psycopg import errors
from subscriber import Stream
from twins import connect, new_database

REFUSED = None
AS_POSTGRESQL = "as PostgreSQL"
COPY = "ALTER TABLE t ALTER n TYPE bigint"
INSERT = "INSERT INTO t VALUES (2, 'b', 0)"
NEW = "CREATE TABLE u (id int, v text); ALTER PUBLICATION p ADD TABLE u; INSERT INTO u VALUES (1, 'a')"
OLD = "id=1 v=a n=0"
EVERYTHING = "insert, update, delete, truncate"

# Each is one transaction, with what its publication sends. `t` is in that, and `spare` and `keyless` are not.
MIGRATIONS = [
    (EVERYTHING, f"{NEW}; ALTER TABLE u ADD PRIMARY KEY (id); INSERT INTO u VALUES (2, 'b')", AS_POSTGRESQL),
    ("insert", f"{NEW}; ALTER TABLE u ADD PRIMARY KEY (id); ALTER TABLE u ALTER id TYPE bigint", AS_POSTGRESQL),
    ("insert", f"{NEW}; TRUNCATE u", REFUSED),
    (EVERYTHING, f"{INSERT}; ALTER TABLE t DROP v", AS_POSTGRESQL),
    (EVERYTHING, "ALTER TABLE t DROP v; INSERT INTO t VALUES (2, 0)", AS_POSTGRESQL),
    (EVERYTHING, f"{INSERT}; SAVEPOINT s; ALTER TABLE t DROP v; ROLLBACK TO s; ALTER TABLE t ADD w int", AS_POSTGRESQL),
    (
        EVERYTHING,
        "ALTER TABLE t ADD w text; UPDATE t SET w = upper(v); ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v",
        AS_POSTGRESQL,
    ),
    (EVERYTHING, f"{INSERT}; ALTER TABLE t DROP v; UPDATE t SET n = 5", ["U t id=1 v=a n=5", "I t id=2 v=b n=5"]),
    (EVERYTHING, f"{INSERT}; ALTER TABLE t DROP v; INSERT INTO t VALUES (3, 0)", AS_POSTGRESQL),
    (EVERYTHING, "UPDATE t SET v = NULL; ALTER TABLE t DROP v; INSERT INTO t VALUES (3, 0)", AS_POSTGRESQL),
    (
        EVERYTHING,
        f"{INSERT}; ALTER TABLE t DROP v, ADD v int; INSERT INTO t VALUES (3, 0, 7), (4, 0, NULL)",
        AS_POSTGRESQL,
    ),
    (EVERYTHING, f"{INSERT}; ALTER TABLE t DROP v; INSERT INTO t VALUES (3, 0); TRUNCATE t", AS_POSTGRESQL),
    (
        EVERYTHING,
        f"{INSERT}; ALTER TABLE t DROP v, ADD v int DEFAULT 7; UPDATE t SET n = 5 WHERE id = 1",
        ["U t id=1 n=5 v=7", "I t id=2 v=b n=0"],
    ),
    (
        EVERYTHING,
        "UPDATE t SET n = 1; ALTER TABLE t DROP v; DELETE FROM t; INSERT INTO t VALUES (1, 2)",
        ["U t id=1 n=2"],
    ),
    (EVERYTHING, f"UPDATE t SET n = 1; ALTER TABLE t ADD w int; ALTER TABLE t DROP w; {INSERT}", AS_POSTGRESQL),
    (
        EVERYTHING,
        f"{INSERT}; ALTER TABLE t RENAME v TO w; SAVEPOINT s; UPDATE t SET n = 1; ROLLBACK TO s",
        AS_POSTGRESQL,
    ),
    (EVERYTHING, f"{INSERT}; ALTER TABLE t RENAME TO u", AS_POSTGRESQL),
    (EVERYTHING, "TRUNCATE t; ALTER TABLE t RENAME TO u", AS_POSTGRESQL),
    (EVERYTHING, f"{INSERT}; ALTER TABLE t RENAME v TO w; UPDATE t SET n = 1", REFUSED),
    (EVERYTHING, f"{INSERT}; TRUNCATE t; INSERT INTO t VALUES (3)", AS_POSTGRESQL),
    ("insert", f"ALTER TABLE t ADD w int DEFAULT 7; {INSERT}; ALTER TABLE t DROP v; TRUNCATE t", AS_POSTGRESQL),
    ("insert", f"TRUNCATE t; {INSERT}; TRUNCATE t", REFUSED),
    ("insert", f"TRUNCATE t; {INSERT}; {COPY}", AS_POSTGRESQL),
    (EVERYTHING, f"{INSERT}; {COPY}", ["T t", f"I t {OLD}", "I t id=2 v=b n=0"]),
    ("insert, update", f"{INSERT}; {COPY}; UPDATE t SET n = 3 WHERE id = 1; INSERT INTO t VALUES (3)", AS_POSTGRESQL),
    ("delete, truncate", COPY, AS_POSTGRESQL),
    ("insert", f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {COPY}", REFUSED),
    ("insert", "DELETE FROM t; INSERT INTO t VALUES (1, 'b', 0)", AS_POSTGRESQL),
    ("insert, delete", "DELETE FROM t; INSERT INTO t VALUES (1, 'b', 0); DELETE FROM t", AS_POSTGRESQL),
    ("update, delete", "DELETE FROM t; INSERT INTO t VALUES (1, 'b', 0)", AS_POSTGRESQL),
    (
        "insert",
        "SAVEPOINT s; DELETE FROM t; INSERT INTO t VALUES (1); ROLLBACK TO s; UPDATE t SET n = 1",
        AS_POSTGRESQL,
    ),
    ("insert, update", "UPDATE t SET n = 1; DELETE FROM t", AS_POSTGRESQL),
    (EVERYTHING, "TRUNCATE t; DROP TABLE t", REFUSED),
    (EVERYTHING, f"{NEW}; ALTER PUBLICATION p DROP TABLE u", REFUSED),
    (EVERYTHING, f"{COPY}; {INSERT}; ALTER PUBLICATION p DROP TABLE t", REFUSED),
    (EVERYTHING, f"ALTER PUBLICATION p DROP TABLE t; {COPY}; ALTER PUBLICATION p ADD TABLE t; {INSERT}", REFUSED),
    (EVERYTHING, f"ALTER PUBLICATION p DROP TABLE t; {COPY}; ALTER PUBLICATION p ADD TABLE t", AS_POSTGRESQL),
    (EVERYTHING, "ALTER PUBLICATION p ADD TABLE spare; TRUNCATE spare; INSERT INTO spare VALUES (2)", AS_POSTGRESQL),
    (EVERYTHING, "ALTER TABLE keyless ADD PRIMARY KEY (id); ALTER PUBLICATION p ADD TABLE keyless", AS_POSTGRESQL),
    (EVERYTHING, "UPDATE keyless SET id = 2; ALTER PUBLICATION p ADD TABLE keyless", AS_POSTGRESQL),
    (
        "insert",
        "ALTER PUBLICATION p SET (publish = 'delete'); DELETE FROM t; ALTER PUBLICATION p SET (publish = 'insert')",
        REFUSED,
    ),
]

LISTS = [EVERYTHING, "insert", "insert, delete", "insert, update", "insert, update, delete"]
# Each `#` is a small number, and each `@` a new one.
FORMS = {
    "INSERT INTO t (id, v, n) VALUES (#, @, 0) ON CONFLICT DO NOTHING": 10,
    "INSERT INTO t (id, v, n) SELECT g, @, 0 FROM generate_series(100, 170) g ON CONFLICT DO NOTHING": 1,
    "UPDATE t SET n = @ WHERE [id = #|id < #]": 4,
    "DELETE FROM t WHERE [id = #|id < #|id >= 100]": 6,
    "TRUNCATE t": 1,
    "ALTER TABLE t ALTER n TYPE [int|bigint] USING n + 0": 1,
    "ALTER TABLE t [ADD IF NOT EXISTS c int DEFAULT #|DROP IF EXISTS c]": 2,
}


@pytest.fixture(scope="module")
def postgres():
    with new_postgres("-c wal_level=logical -c wal_writer_delay=10ms") as url:
        yield url


@contextmanager
def with_slot(url, definitions):
    """Gives a connection to a new database, and that one's URL."""
    with new_database(url) as url, connect(url) as db:
        db.execute(definitions)
        db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        try:
            yield db, url
        finally:
            with psycopg.connect(url, replication="database", autocommit=True) as own:
                own.execute("DROP_REPLICATION_SLOT s WAIT")


def sent(db, url, publications):
    with Stream(url, "s", publications, names_columns=True) as stream:
        changes = [change for transaction in stream.read(db) for change in transaction]
        stream.confirm(db)
    return changes


def migrate(url, publish, script):
    """What its slot sends, or `REFUSED`."""
    tables = f"""CREATE TABLE t (id int PRIMARY KEY, v text, n int); INSERT INTO t VALUES (1, 'a', 0);
        CREATE TABLE spare (id int PRIMARY KEY); CREATE TABLE keyless AS SELECT 1 AS id;
        CREATE PUBLICATION p FOR TABLE t WITH (publish = '{publish}')"""
    with with_slot(url, tables) as (db, url):
        try:
            db.execute(f"BEGIN; {script}; COMMIT")
        except errors.ObjectInUse:
            return REFUSED
        with Stream(url, "s", "p", names_columns=True) as stream:
            return [change for transaction in stream.read(db) for change in transaction]


def test_migrations(postgres):
    with new_cluster() as cluster:
        for publish, script, expected in MIGRATIONS:
            wanted = migrate(postgres, publish, script) if expected == AS_POSTGRESQL else expected
            assert migrate(cluster.urls[0], publish, script) == wanted, (publish, script)


def apply(copy, changes):
    """As a reader that overwrites a row when it gets its key again."""
    for operation, table, *words in map(str.split, changes):
        rows, row = copy.setdefault(table, {}), dict(word.split("=") for word in words)
        if operation == "T":
            rows.clear()
        elif operation == "D":
            rows.pop(row["id"], None)
        elif operation == "I" or row["id"] in rows:
            # An insert has the last values of its transaction, also where updates are not sent.
            rows[row["id"]] = row["v"], row["n"] if "update" in LISTS[int(table[1:])] else None


@pytest.mark.parametrize("environment", [{}, {"LEASEGRID_TEST_SHRINK": "1"}], ids=["usual", "shrunk"])
def test_generated_migrations(environment, postgres):
    definitions = ";".join(
        f"CREATE TABLE t{n} (id int PRIMARY KEY, v int, n int);"
        f"CREATE PUBLICATION p{n} FOR TABLE t{n} WITH (publish = '{own}')"
        for n, own in enumerate(LISTS)
    )
    publications, counts, copies = ",".join(f"p{n}" for n in range(len(LISTS))), Counter(), ({}, {})

    def statement(rng, table):
        [form] = rng.choices(list(FORMS), FORMS.values())
        counts["values"] += 1
        sql = choose(form, rng.choice).replace(" t", f" {table}", 1).replace("@", str(counts["values"]))
        sql = "".join(str(rng.randrange(4)) if own == "#" else own for own in sql)
        return f"SAVEPOINT s; {sql}; ROLLBACK TO s" if rng.random() < 0.1 else sql

    with new_cluster(**environment) as cluster, ExitStack() as stack:
        sides = [stack.enter_context(with_slot(url, definitions)) for url in (cluster.urls[0], postgres)]
        for seed in seeds(3):
            rng = random.Random(seed)
            for _ in range(40):
                table = f"t{rng.randrange(len(LISTS))}"
                script = f"BEGIN; {'; '.join(statement(rng, table) for _ in range(rng.choice([1, 3, 6])))}; COMMIT"
                try:
                    for db, _ in sides:
                        db.execute(script)
                    counts["done"] += 1
                    print(script)
                except errors.ObjectInUse:
                    assert table != "t0", script
                    counts["refused"] += 1
            for side, copy in zip(sides, copies, strict=True):
                apply(copy, sent(*side, publications))
            for table in copies[0] | copies[1]:
                assert copies[0].get(table, {}) == copies[1].get(table, {}), (seed, table)
    assert counts["done"] > 10 * counts["refused"]
