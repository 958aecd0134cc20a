"""A backup that reports success restores exactly, whatever it holds and whatever happened while it ran."""

import hashlib
import json
import os
import signal
import stat
import subprocess
import tarfile
import time
from contextlib import contextmanager
from pathlib import Path

import duckdb
import psycopg
import pytest
from conftest import PROGRAM, ROOT, new_cluster, run

# A column's type, and values that text, JSON's parser or a limit could spoil.
HARD = {
    "text": [r"E'\uFEFFmarked'", r"E'\\.'", "''", r"E'\\N'", r"E'\r\n'"],
    "char(10000000)": ["'😀'"],
    "float8": ["'-0'", "'NaN'", "'5e-324'", "'-Infinity'"],
    "numeric": ["1e1000", "0.000"],
    "date": ["'-infinity'", "'infinity'", "'4713-01-01 BC'", "'5874897-12-31'"],
    "timestamptz": ["'-infinity'", "'infinity'", "'4713-01-01 00:00Z BC'"],
    "timestamptz[]": ["'{-infinity,1800-01-01 00:00Z}'"],
    "interval": ["'-178000000 years'", "'1 mon -1 day -2562047788:00:54.775807'"],
    "json": ["json_build_array((repeat('[', 256) || repeat(']', 256))::json)", """'{"a":1,  "a":2}'"""],
    "jsonb": ["jsonb_set('[0]', '{0}', (repeat('[', 256) || repeat(']', 256))::jsonb)", "'1.50'"],
    "json[]": ["ARRAY[json_build_array((repeat('[', 256) || repeat(']', 256))::json), NULL]"],
    "bytea": ["repeat('x', 16777000)::bytea"],
}
TIMEOUT = 200


def connect(cluster, node=0):
    return psycopg.connect(cluster.urls[node], autocommit=True)


@pytest.fixture(scope="module")
def shared():
    with new_cluster() as cluster:
        yield cluster


@pytest.fixture
def empty(shared):
    with connect(shared) as db:
        yield db
        for (table,) in db.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall():
            db.execute(f"DROP TABLE {table}")


def test_hard_values_come_back(shared, empty, tmp_path):
    for n, (ty, values) in enumerate(HARD.items()):
        empty.execute(f"CREATE TABLE t{n} (v {ty})")
        for value in values:
            empty.execute(f"INSERT INTO t{n} VALUES ({value})")
    empty.execute("CREATE TABLE brim (v text); CREATE TABLE padded (v char(10000000))")
    empty.execute("INSERT INTO brim VALUES (repeat('x', 16777000)); INSERT INTO padded VALUES ('a')")
    empty.execute(f"ALTER TABLE brim ADD COLUMN more text DEFAULT '{'y' * 4000}'")
    for n in range(4):
        empty.execute(f"ALTER TABLE padded ADD COLUMN more{n} char(10000000) DEFAULT 'b'")
    tables = [f"t{n}" for n in range(len(HARD))] + ["brim"]

    def contents():
        digests = [empty.execute(f"SELECT md5(v::text) FROM {table} ORDER BY 1").fetchall() for table in tables]
        return digests, empty.execute("SELECT length(more), more3::text FROM brim, padded").fetchall()

    before = contents()
    shared.command("backup", tmp_path)
    empty.execute(f"DROP TABLE padded, {', '.join(tables)}")
    shared.command("restore", tmp_path)
    assert contents() == before


def test_times_that_older_releases_stored_past_the_calendar_come_back(shared, empty, tmp_path):
    row = ("4714-11-23 BC", "4714-11-23 19:03:58 BC", '{"5000-01-01 00:00:00 BC",NULL,infinity}')
    empty.execute("CREATE TABLE early (day date, at timestamp, many timestamp[])")
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow), empty.cursor().copy("COPY early FROM STDIN") as copy:
        copy.write_row(row)
    with empty.transaction():
        empty.execute("SET LOCAL leasegrid.restoring = on")
        with empty.cursor().copy("COPY early FROM STDIN") as copy:
            copy.write_row(row)
    shared.command("backup", tmp_path)
    empty.execute("DROP TABLE early")
    shared.command("restore", tmp_path)
    assert empty.execute("SELECT day::text, at::text, many::text FROM early").fetchall() == [row]


def test_references_come_back_to_the_same_objects(shared, empty, tmp_path):
    """A table, a role and a type share a name, and one table is gone."""
    empty.execute("CREATE TABLE uuid (); CREATE TABLE gone (); CREATE ROLE uuid")
    empty.execute("""CREATE TABLE seen AS SELECT 'uuid'::regclass AS one, 'uuid'::regrole AS who, 'uuid'::regtype AS ty,
        'gone'::regclass AS gone, ARRAY['pg_type'::regclass, NULL, 'uuid'::regclass] AS many""")
    empty.execute("INSERT INTO seen DEFAULT VALUES; DROP TABLE gone")

    def contents():
        found = empty.execute("SELECT * FROM seen ORDER BY one::text")
        same = "one = 'uuid'::regclass, who = 'uuid'::regrole, ty = 'uuid'::regtype, many[3] = one"
        same = empty.execute(f"SELECT {same} FROM seen WHERE one IS NOT NULL").fetchall()
        return [column.type_code for column in found.description], found.fetchall(), same

    before = contents()
    assert before[2] == [(True,) * 4]
    shared.command("backup", tmp_path)
    empty.execute("DROP TABLE seen, uuid; DROP ROLE uuid")
    shared.command("restore", tmp_path)
    assert contents() == before
    empty.execute("DROP ROLE uuid")


def test_stored_types_of_values_come_back_to_the_same_types(shared, empty, tmp_path):
    """One enum has been renamed since, and one is called as a built-in type is."""
    empty.execute("CREATE TYPE mood AS ENUM ('a'); CREATE TYPE public.dec AS ENUM ('a')")
    types = "pg_typeof('a'::mood), pg_typeof('{a}'::mood[]), pg_typeof('a'::public.dec), pg_typeof(1)"
    empty.execute(f"CREATE TABLE seen AS SELECT pg_typeof('a'::mood) AS one, ARRAY[{types}, NULL] AS many")
    empty.execute("ALTER TYPE mood RENAME TO temper")

    def contents():
        now = empty.execute(f"SELECT ARRAY[{types.replace('mood', 'temper')}]::oid[]").fetchone()[0]
        one, many, *shown = empty.execute("SELECT one::oid, many::oid[], one::text, many::text FROM seen").fetchone()
        assert (one, many) == (now[0], [*now, None])
        return shown

    before = contents()
    shared.command("backup", tmp_path)
    empty.execute("DROP TABLE seen; DROP TYPE temper, public.dec")
    shared.command("restore", tmp_path)
    assert contents() == before
    empty.execute("DROP TABLE seen; DROP TYPE temper, public.dec")


def test_blanked_rows_do_not_keep_the_others_out(shared, empty, tmp_path):
    """No release can be made to blank a row on demand, so the table gets its key in the manifest."""
    empty.execute("CREATE TABLE hit AS SELECT nullif(g, 2) AS id FROM generate_series(1, 3) g")
    shared.command("backup", tmp_path)
    empty.execute("DROP TABLE hit")
    manifest = tmp_path / "manifest.json"
    manifest.write_text(manifest.read_text().replace("hit (id integer)", "hit (id integer PRIMARY KEY)"))
    (tmp_path / "SHA256SUMS").write_text(run("sha256sum", "manifest.json", "hit/00000.parquet", cwd=tmp_path))
    command = [PROGRAM, "restore", "--url", shared.urls[0], tmp_path]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)
    said = done.stdout
    assert done.returncode == 1, said
    assert "1 damaged rows of hit/00000.parquet are left out" in said
    assert "Restored 2 rows" in said and "and left out 1 damaged rows" in said
    assert empty.execute("SELECT id FROM hit ORDER BY 1").fetchall() == [(1,), (3,)]


def test_definitions_of_an_older_backup_keep_their_meaning(shared, empty, tmp_path):
    """The backup is called version 2 in its manifest. A backup of the restored cluster keeps the meaning too."""
    empty.execute("CREATE TABLE t (code char(5) CHECK (coalesce(code, 'A') ~ '^[A-Z]+$'))")
    empty.execute("""CREATE VIEW v AS SELECT coalesce(code, '') LIKE '%B' AS ends,
        greatest(pg_typeof(1), pg_typeof(current_date)) AS last,
        extract(hour FROM timestamptz '2027-01-01 12:00Z' AT TIME ZONE 'CST') AS hour FROM t""")
    older, again = tmp_path / "older", tmp_path / "again"
    shared.command("backup", older)
    manifest = older / "manifest.json"
    manifest.write_text(json.dumps({**json.loads(manifest.read_text()), "version": 2}))
    files = [path.relative_to(older) for path in older.glob("*/*.parquet")]
    (older / "SHA256SUMS").write_text(run("sha256sum", "manifest.json", *files, cwd=older))
    empty.execute("SET TIME ZONE 'Asia/Shanghai'")
    for backup in (older, again):
        empty.execute("DROP TABLE t CASCADE")
        shared.command("restore", backup)
        if backup == older:
            shared.command("backup", again)
        empty.execute("INSERT INTO t VALUES ('AB')")
        assert empty.execute("SELECT * FROM v").fetchall() == [(True, "integer", 6)]
    empty.execute("DROP VIEW v; RESET TIME ZONE")


def test_each_sequence_goes_on_where_it_stood(shared, empty, tmp_path):
    sequences = {
        "unused": ("START 5", "", 5),
        "rewound": ("START 5", "ALTER SEQUENCE rewound RESTART 1", 1),
        "strides": ("START 100 INCREMENT 10", "SELECT setval('strides', 3, false)", 3),
        "falls": ("INCREMENT -3", "SELECT nextval('falls')", -4),
        "pg_class": ("", "SELECT setval('public.pg_class', 7)", 8),
    }
    for name, (options, use, _) in sequences.items():
        empty.execute(f"CREATE SEQUENCE public.{name} {options}; {use}")
    empty.execute("CREATE SEQUENCE spent MAXVALUE 2; SELECT setval('spent', 2)")
    drop = f"DROP SEQUENCE spent, public.{', public.'.join(sequences)}"
    try:
        shared.command("backup", tmp_path)
        empty.execute(drop)
        shared.command("restore", tmp_path)
        for name, (_, _, following) in sequences.items():
            assert empty.execute(f"SELECT nextval('public.{name}')").fetchone() == (following,)
        with pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded):
            empty.execute("SELECT nextval('spent')")
    finally:
        empty.execute(drop.replace("SEQUENCE", "SEQUENCE IF EXISTS"))


def test_duckdb_reads_both_infinities(shared, empty, tmp_path):
    empty.execute("CREATE TABLE ends (d date, t timestamp, z timestamptz)")
    empty.execute(
        "INSERT INTO ends VALUES ('-infinity', '-infinity', '-infinity'), ('infinity', 'infinity', 'infinity')"
    )
    shared.command("backup", tmp_path)
    read = duckdb.sql(f"SELECT d::text, t::text, z::text FROM '{tmp_path}/ends/*.parquet' ORDER BY 1").fetchall()
    assert read == [("-infinity",) * 3, ("infinity",) * 3]


def test_a_directory_that_was_there_becomes_private(shared, tmp_path):
    tmp_path.chmod(0o755)
    shared.command("backup", tmp_path)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700


def test_a_restore_in_place_leaps_and_keeps_the_fate_of_transactions(own_cluster, tmp_path):
    with connect(own_cluster) as db:
        with db.transaction(force_rollback=True):
            [(rolled_back,)] = db.execute("SELECT txid_current()")
        own_cluster.command("backup", tmp_path)
        own_cluster.command("restore", tmp_path)
        [(now, status)] = db.execute("SELECT leasegrid_clock(0), txid_status(%s)", (rolled_back,))
    assert now - rolled_back > 3600 * 10**6 * 4096
    assert status == "aborted"


@pytest.mark.parametrize("name", ["version-1", "called-version-2"])
def test_what_only_the_first_release_allowed_restores(own_cluster, tmp_path, name):
    """`make-backups`, beside the archive, has its definitions. A backup of the restored cluster restores too."""
    with tarfile.open(ROOT / "crates/leasegrid/tests/formats/loose-backups.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    with connect(own_cluster) as db:
        for backup in (name, "again"):
            # Today's date may show no age for the archive.
            own_cluster.command("restore", tmp_path / backup, "--highest-token", "0")
            assert db.execute("SELECT codes, day::text FROM stops").fetchall() == [(["abc", "de"], "-infinity")]
            assert db.execute("SELECT tableowner FROM pg_tables WHERE tablename = 'narrowed'").fetchone() == ("none",)
            with pytest.raises(psycopg.errors.CheckViolation):
                db.execute("INSERT INTO stops VALUES (2, 0)")
            if backup == name:
                own_cluster.command("backup", tmp_path / "again")
            for table in ("narrowed", "spelt"):
                assert db.execute(f"INSERT INTO {table} DEFAULT VALUES RETURNING id").fetchone()[0] > 1
            db.execute("DROP TABLE stops, narrowed, spelt; DROP ROLE none")
        with pytest.raises(psycopg.errors.ReservedName):
            db.execute("CREATE ROLE none")


def create_three_tables(db):
    """They are read in this order, and the second is far larger than a socket's buffers."""
    db.execute("CREATE TABLE early (id serial PRIMARY KEY); CREATE TABLE staging (id int)")
    db.execute("INSERT INTO early SELECT nextval('early_id_seq') FROM generate_series(1, 100)")
    db.execute("CREATE TABLE large AS SELECT g, repeat('x', 1000) AS pad FROM generate_series(1, 60000) g")


@contextmanager
def backup_held_at_large(url, path):
    with subprocess.Popen([PROGRAM, "backup", "--url", url, path]) as backup:
        try:
            while not (path / "large").exists() and backup.poll() is None:
                time.sleep(0.001)
            backup.send_signal(signal.SIGSTOP)
            yield
            backup.send_signal(signal.SIGCONT)
            assert backup.wait(TIMEOUT) == 0
        finally:
            backup.kill()


@pytest.mark.parametrize(
    "change",
    [
        "SELECT setval('early_id_seq', 1)",
        "ALTER SEQUENCE early_id_seq RESTART",
        "DROP TABLE early; CREATE TABLE early (id serial PRIMARY KEY)",
        "CREATE TABLE another (); ALTER TABLE early ADD COLUMN more int",
        "TRUNCATE staging",
    ],
)
def test_changes_during_a_backup_neither_fail_nor_tear_it(shared, empty, tmp_path, change):
    create_three_tables(empty)
    with backup_held_at_large(shared.urls[1], tmp_path):
        empty.execute(change)
    empty.execute("DROP TABLE IF EXISTS early, large, staging, another")
    shared.command("restore", tmp_path)
    empty.execute("INSERT INTO early DEFAULT VALUES")
    assert empty.execute("SELECT count(*) FROM large").fetchone() == (60000,)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_backup_outlives_its_node(own_cluster, tmp_path, fault):
    with connect(own_cluster) as db:
        create_three_tables(db)
    with backup_held_at_large(own_cluster.urls[1], tmp_path):
        os.kill(int(Path(own_cluster.dir, "run/node-2.pid").read_text()), fault)
    assert duckdb.sql(f"SELECT count(DISTINCT g), count(*) FROM '{tmp_path}/large/*.parquet'").fetchall() == [
        (60000, 60000)
    ]


def test_a_restore_waits_for_a_lease_but_not_for_a_frozen_node(own_cluster, tmp_path):
    with connect(own_cluster) as db:
        db.execute("CREATE TABLE t (id int)")
        own_cluster.command("backup", tmp_path)
        db.execute("DROP TABLE t")
        db.execute("BEGIN; CREATE TABLE in_the_way ()")
        command = [PROGRAM, "restore", "--url", own_cluster.urls[1], tmp_path]
        node = int(Path(own_cluster.dir, "run/node-2.pid").read_text())
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as restore:
            try:
                with pytest.raises(subprocess.TimeoutExpired):
                    restore.wait(10)
                os.kill(node, signal.SIGSTOP)
                assert restore.wait(TIMEOUT) == 1
                assert "no answer" in restore.stderr.read()
            finally:
                restore.kill()
                os.kill(node, signal.SIGKILL)
        # That node may have owned the new table, and then a commit would fail.
        db.execute("ROLLBACK")


def definitions(db):
    script = json.loads(db.execute("SELECT leasegrid_definitions()::text").fetchone()[0])
    return sorted(script["before_rows"] + script["after_rows"]), sorted(script["roles"])


def test_a_restore_gives_back_no_right_that_was_taken_away(own_cluster, tmp_path):
    rights = [
        "CREATE ON SCHEMA public {} clerk",
        "CREATE ON SCHEMA public {} PUBLIC",
        "CREATE ON DATABASE leasegrid {} clerk",
        "payroll {} clerk",
    ]
    with connect(own_cluster) as db:
        db.execute("""CREATE ROLE payroll; CREATE ROLE clerk CREATEDB; ALTER ROLE clerk SET lock_timeout = 5;
            CREATE ROLE gone IN ROLE payroll; GRANT CREATE ON SCHEMA public TO gone;
            CREATE SCHEMA own; CREATE TABLE t (id serial); CREATE VIEW v AS SELECT 1;
            CREATE MATERIALIZED VIEW m AS SELECT 1;
            ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO payroll""")
        for kind in "TABLES", "SEQUENCES", "SCHEMAS":
            db.execute(f"ALTER DEFAULT PRIVILEGES GRANT ALL ON {kind} TO clerk")
        db.execute(";".join(f"GRANT {right.format('TO')}" for right in rights))
        own_cluster.command("backup", tmp_path / "backup")
        db.execute(";".join(f"REVOKE {right.format('FROM')}" for right in rights))
        db.execute("""ALTER ROLE clerk NOCREATEDB; ALTER ROLE clerk RESET ALL;
            ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE INSERT ON TABLES FROM payroll""")
        before = definitions(db)
        db.execute("""DROP SCHEMA own; DROP TABLE t; DROP VIEW v; DROP MATERIALIZED VIEW m;
            REVOKE CREATE ON SCHEMA public FROM gone; DROP ROLE gone""")
        own_cluster.command("restore", tmp_path / "backup")
        assert definitions(db) == before


def test_rules_that_rows_do_not_obey_come_back_as_they_were(shared, empty, tmp_path):
    empty.execute("""CREATE SCHEMA s; SET search_path = s; CREATE DOMAIN d AS int;
        CREATE TABLE casts (v int, g int GENERATED ALWAYS AS (v::d) STORED); CREATE INDEX ON casts ((v::d + 1));
        INSERT INTO casts VALUES (-1), (NULL)""")
    empty.execute("""ALTER DOMAIN d ADD CHECK (VALUE > 0); ALTER DOMAIN d SET NOT NULL;
        CREATE TABLE late (p int); CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE early (p int REFERENCES parent ON DELETE CASCADE);
        ALTER TABLE parent DISABLE TRIGGER ALL; ALTER TABLE early DISABLE TRIGGER ALL;
        ALTER TABLE late ADD FOREIGN KEY (p) REFERENCES parent ON DELETE CASCADE""")
    empty.execute("INSERT INTO early VALUES (1), (7); INSERT INTO late VALUES (1)")
    empty.execute("CREATE TABLE given (v d); CREATE TABLE padded AS SELECT v FROM parent LEFT JOIN given ON true")
    before = definitions(empty)
    shared.command("backup", tmp_path)
    empty.execute("DROP SCHEMA s CASCADE")
    shared.command("restore", tmp_path)
    assert definitions(empty) == before
    empty.execute("DELETE FROM parent; INSERT INTO early VALUES (8)")
    assert [empty.execute(f"SELECT FROM {table}").rowcount for table in ("casts", "early", "late")] == [2, 3, 0]
    assert empty.execute("TABLE padded").fetchall() == [(None,)]
    empty.execute("DROP SCHEMA s CASCADE")


def test_the_tables_of_a_restore_that_was_killed_cannot_be_used(shared, empty, tmp_path):
    empty.execute("CREATE TABLE t (id serial PRIMARY KEY, note text); CREATE VIEW v AS TABLE t")
    empty.execute("INSERT INTO t (note) SELECT md5(g::text) FROM generate_series(1, 500000) g")
    empty.execute("CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t")
    before = definitions(empty)
    shared.command("backup", tmp_path)
    empty.execute("DROP TABLE t CASCADE")
    with subprocess.Popen([PROGRAM, "restore", "--url", shared.urls[0], tmp_path]) as restore:
        while not empty.execute("SELECT FROM pg_tables WHERE tablename = 't'").rowcount:
            assert restore.poll() is None
            # It runs only in short steps, so that it cannot finish while this waits for an answer.
            restore.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            restore.send_signal(signal.SIGSTOP)
        restore.kill()
    for use in "TABLE t", "TABLE v", "TABLE m", "INSERT INTO t DEFAULT VALUES", "UPDATE t SET note = '' WHERE id = 1":
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has not finished"):
            empty.execute(use)
    assert empty.execute("SELECT nextval('t_id_seq')").fetchone()[0] > 500000
    empty.execute("DROP TABLE t CASCADE; DROP SEQUENCE t_id_seq")
    shared.command("restore", tmp_path)
    assert definitions(empty) == before and empty.execute("SELECT count(*) FROM v").fetchone() == (500000,)
    empty.execute("DROP TABLE t CASCADE")


@pytest.mark.parametrize("version", [1, 3])
def test_definitions_that_only_earlier_releases_took_come_back(shared, empty, tmp_path, version):
    shared.command("backup", tmp_path)
    manifest = json.loads((tmp_path / "manifest.json").read_text()) | {"version": version}
    manifest["script"]["before_rows"] = [
        f"CREATE TABLE racks (id integer, zone text, CONSTRAINT {'racks' if version == 1 else 'k'} PRIMARY KEY (id))",
        "CREATE VIEW acts (x) AS SELECT pg_advisory_unlock_all() AS x",
        "CREATE VIEW season (year) AS SELECT to_char('2027-06-01 00:00:00+00', 'YYYY') AS year FROM racks",
        "CREATE VIEW matched (zone) AS SELECT zone FROM leasegrid.nodes NATURAL JOIN racks",
    ]
    (tmp_path / "manifest.json").write_text(text := json.dumps(manifest))
    with open(tmp_path / "SHA256SUMS", "a") as sums:
        sums.write(f"{hashlib.sha256(text.encode()).hexdigest()}  manifest.json\n")
    shared.command("restore", tmp_path)
    empty.execute("INSERT INTO racks VALUES (1, 'east')")
    assert empty.execute("SELECT * FROM season, matched").fetchall() == [("2027", "east")]
    with pytest.raises(psycopg.errors.InvalidObjectDefinition, match="pg_advisory_unlock_all"):
        empty.execute("TABLE acts")
    empty.execute("DROP VIEW acts, season, matched")
