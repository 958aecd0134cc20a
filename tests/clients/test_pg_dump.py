"""`pg_dump` takes a database out, to PostgreSQL or to another cluster, and holds its tables meanwhile."""

import psycopg
import pytest
from conftest import PG_BIN, new_cluster, run
from test_differential_catalogs import QUERIES, SCHEMA, answer
from test_differential_comments import COMMENTED, DESCRIBED

# A dump leaves dropped columns out, and so numbers the others anew.
DEFINITIONS = (
    f"{SCHEMA}; {COMMENTED}".replace("gone int, ", "").replace("DROP gone", "DROP IF EXISTS gone")
    + """;
    CREATE SEQUENCE "Unused one" START 7;
    INSERT INTO cat_t (a, c, e) SELECT n::text, ARRAY['a b', NULL], to_timestamp(n) FROM generate_series(1, 99) n;
    INSERT INTO cat_u (n) SELECT n FROM generate_series(1, 9) n"""
)
CONTENTS = [
    "SELECT id, a, b, c, e FROM cat_t",
    "TABLE cat_x",
    "INSERT INTO cat_t (a) VALUES ('new') RETURNING id, b, nextval('\"Unused one\"')",
]


def described(url):
    return [answer(url, "SELECT", query) for query in [*QUERIES, DESCRIBED, *CONTENTS]]


@pytest.fixture
def spare_database(postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as db:
        db.execute("CREATE DATABASE restored")
        db.execute("CREATE ROLE cat_reader; CREATE ROLE com_r; COMMENT ON ROLE com_r IS 'role'")
        yield postgres_url.removesuffix("postgres") + "restored"
        db.execute("DROP DATABASE restored")
        db.execute("DROP ROLE cat_reader, com_r")


needs_pg_dump = pytest.mark.skipif(
    int(run(PG_BIN / "pg_config", "--version").split()[1].split(".")[0]) < 16,
    reason="pg_dump refuses a newer server, and Leasegrid reports 16. Set PG_BIN",
)


@needs_pg_dump
def test_a_dump_restores_whole(own_cluster, spare_database, tmp_path):
    source, dump = own_cluster.urls[0], tmp_path / "dump"
    with psycopg.connect(source, autocommit=True) as db:
        db.execute(DEFINITIONS)
    run(PG_BIN / "pg_dump", "-Fc", "-f", dump, source)
    expected = described(source)
    assert all(rows and isinstance(rows, list) for rows in expected)
    run(PG_BIN / "pg_restore", "--exit-on-error", "--no-owner", "-d", spare_database, dump)
    assert described(spare_database) == expected
    with new_cluster() as fresh:
        with psycopg.connect(fresh.urls[0], autocommit=True) as db:
            db.execute("CREATE ROLE cat_reader; CREATE ROLE com_r; COMMENT ON ROLE com_r IS 'role'")
        run(PG_BIN / "pg_restore", "--exit-on-error", "-d", fresh.urls[0], dump)
        assert described(fresh.urls[0]) == expected


@pytest.mark.parametrize(
    ("setup", "query"),
    [
        ("CREATE SEQUENCE dump_s START 5", "SELECT last_value, is_called FROM dump_s"),
        ("CREATE SEQUENCE dump_s; SELECT nextval('dump_s')", "SELECT s.last_value, is_called FROM public.dump_s s"),
        ("CREATE SEQUENCE dump_s; SELECT setval('dump_s', 9, false)", "SELECT last_value, is_called FROM dump_s"),
        ("SELECT", "SELECT * FROM pg_options_to_table('{a=1,b=c=d,e}')"),
        ("SELECT", "SELECT typname[0], typname[2], typname[9] FROM pg_type WHERE oid = 1007"),
        (
            "SELECT",
            "SELECT a.tableoid, b.tableoid FROM pg_namespace a LEFT JOIN pg_class b ON b.oid = a.oid WHERE a.oid = 11",
        ),
        ("SELECT", "SELECT replace(acldefault('s', 10)::text, current_user, 'me')"),
        (
            f"{SCHEMA}; SET search_path = ''",
            "SELECT pg_get_expr(adbin, adrelid), adrelid::regclass::text FROM pg_attrdef"
            " WHERE adrelid = 'public.cat_u'::regclass",
        ),
    ],
)
def test_what_it_asks_is_answered_alike(url, postgres_url, setup, query):
    theirs = answer(postgres_url, setup, query)
    assert theirs and isinstance(theirs, list)
    assert answer(url, setup, query) == theirs


@pytest.mark.parametrize("server", ["url", "postgres_url"])
def test_access_share_keeps_out_changes_of_definition_and_no_writer(server, request):
    url = request.getfixturevalue(server)
    with psycopg.connect(url, autocommit=True) as db, psycopg.connect(url, autocommit=True) as dumper:
        db.execute("CREATE TABLE dump_held (a int PRIMARY KEY); SET lock_timeout = '300ms'")
        dumper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK dump_held IN ACCESS SHARE MODE")
        for change in ("ALTER TABLE dump_held ADD b int", "TRUNCATE dump_held", "DROP TABLE dump_held"):
            with pytest.raises(psycopg.errors.LockNotAvailable):
                db.execute(change)
        db.execute("RESET lock_timeout")
        for write in ("INSERT INTO dump_held VALUES (1)", "UPDATE dump_held SET a = 2", "DELETE FROM dump_held"):
            assert db.execute(write).rowcount == 1
        dumper.execute("COMMIT")
        db.execute("DROP TABLE dump_held")


@needs_pg_dump
def test_a_role_that_may_only_read_can_dump(own_cluster):
    url = own_cluster.urls[0]
    as_reader = psycopg.conninfo.make_conninfo(url, user="reader", password="reader")
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE USER reader PASSWORD 'reader'; CREATE TABLE t (id serial, word text)")
        db.execute("INSERT INTO t (word) VALUES ('kept'); GRANT SELECT ON t, t_id_seq TO reader")
        assert "1\tkept" in run(PG_BIN / "pg_dump", as_reader)
        with psycopg.connect(as_reader, autocommit=True) as reader:
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1; LOCK t IN ACCESS SHARE MODE")
            db.execute("TRUNCATE t")
            with pytest.raises(psycopg.errors.SerializationFailure):
                reader.execute("TABLE t")
