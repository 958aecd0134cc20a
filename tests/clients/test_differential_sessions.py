"""What a session's state does to its statements, here and in PostgreSQL."""

from contextlib import contextmanager

import psycopg
import pytest
from psycopg import pq
from psycopg.conninfo import make_conninfo


@pytest.fixture
def both(url, postgres_url):
    """Asserts that a function of a URL gives the same for both servers."""

    def compare(observe):
        assert observe(url) == observe(postgres_url)

    return compare


def connect(url, **options):
    return psycopg.connect(make_conninfo(url, **options), autocommit=True, prepare_threshold=None)


def outcome(db, sql):
    try:
        cursor = db.execute(sql)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


@contextmanager
def with_table(url, columns, rows):
    with connect(url) as db:
        db.execute(f"DROP TABLE IF EXISTS ses; CREATE TABLE ses ({columns}); INSERT INTO ses {rows}")
        yield db


@pytest.mark.parametrize("binary", [0, 1])
def test_a_bpchar_parameter_keeps_its_spaces(both, binary):
    def observe(url):
        with with_table(url, "k char(4) PRIMARY KEY, v varchar, b bpchar", "VALUES ('a', 'a', 'a')") as db:
            seen = []
            for sql in (
                "SELECT $1, octet_length($1), $1 = 'a', $1::text || '|', concat($1, '|'), $1 LIKE 'a'",
                "SELECT k FROM ses WHERE k = $1 AND v = $1 AND b = $1 AND k IN ($1, 'z')",
                "UPDATE ses SET v = $1, b = $1 WHERE k = $1 RETURNING *",
                "INSERT INTO ses VALUES ($1, $1, $1) ON CONFLICT (k) DO UPDATE SET b = excluded.b RETURNING *",
            ):
                result = db.pgconn.exec_params(sql.encode(), [b"a  "], [1042], [binary])
                seen += [result.get_value(0, column) for column in range(result.nfields)] or [result.error_message]
            db.execute("PREPARE p (bpchar, char(5), bpchar[]) AS SELECT $1, $2, $3 FROM ses WHERE k = ANY ($3)")
            return seen, outcome(db, """EXECUTE p ('a  ', 'b ', '{"a "}')""")

    both(observe)


@pytest.mark.parametrize(
    "first", ["PREPARE p AS SELECT 1", "ANALYZE ses", "DEALLOCATE ALL", "CLOSE ALL", "SHOW timezone", "LOCK ses_other"]
)
def test_which_statements_take_the_snapshot(both, first):
    def observe(url):
        with with_table(url, "n int", "VALUES (1)") as db, connect(url) as other:
            db.execute("CREATE TABLE IF NOT EXISTS ses_other (n int)")
            db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            db.execute(first)
            other.execute("UPDATE ses SET n = 2")
            return [outcome(db, sql) for sql in ("SELECT n FROM ses", "UPDATE ses SET n = 3", "ROLLBACK")]

    both(observe)


@pytest.mark.parametrize(
    ("command", "outside", "inside"),
    [
        ("DECLARE c CURSOR FOR SELECT 1", b"25P01", b"DECLARE CURSOR"),
        ("LOCK ses", b"25P01", b"LOCK TABLE"),
        ("VACUUM ses", b"VACUUM", b"25001"),
        ("DISCARD ALL", b"DISCARD ALL", b"25001"),
    ],
)
def test_a_pipeline_is_a_block_from_its_second_statement(url, command, outside, inside):
    """These are PostgreSQL 18's answers. Earlier versions differ."""

    def pipeline(raw, statements):
        raw.enter_pipeline_mode()
        for sql in statements:
            raw.send_query_params(sql.encode(), [])
        raw.pipeline_sync()
        while raw.flush():
            pass
        results = []
        while not (result := raw.get_result()) or result.status != pq.ExecStatus.PIPELINE_SYNC:
            results += [result.error_field(pq.DiagnosticField.SQLSTATE) or result.command_status] if result else []
        raw.exit_pipeline_mode()
        return results

    with with_table(url, "n int", "VALUES (1)") as db:
        for before, expected in [
            (["SELECT 1"], inside),
            (["SHOW timezone"], inside),
            ([], outside),
            (["SELECT 1", "COMMIT"], outside),
            (["VACUUM ses"], inside),
            (["DISCARD ALL"], outside),
        ]:
            for rest in [], ["SELECT 1"]:
                assert pipeline(db.pgconn, [*before, command, *rest])[len(before)] == expected, (before, rest)


TOKYO = "set_config('timezone', 'Asia/Tokyo', true)"
HOUR = "to_char(to_timestamp(n), 'HH24')"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT {TOKYO}, timestamptz '2020-01-01 0:0+0'::text",
        f"SELECT {HOUR}, {TOKYO}, {HOUR} || '' FROM ses",
        f"SELECT {HOUR} || {TOKYO} || {HOUR} FROM ses",
        f"SELECT {TOKYO}, {HOUR} FROM ses WHERE n = 1",
        f"SELECT {HOUR} FROM ses, (SELECT {TOKYO}) zone",
        f"WITH zone AS MATERIALIZED (SELECT {TOKYO}) SELECT max({HOUR}) FROM zone, ses",
        f"UPDATE ses SET s = {TOKYO} RETURNING {HOUR}",
        f"INSERT INTO ses VALUES (2, {TOKYO} || to_timestamp(0)::text) RETURNING s",
        "SELECT set_config('datestyle', 'ISO, DMY', true), s::date::text FROM ses",
    ],
)
def test_set_config_governs_the_rest_of_its_statement(both, sql):
    def observe(url):
        with with_table(url, "n int PRIMARY KEY, s text", "VALUES (1, '02/03/2020')") as db:
            return outcome(db, sql), outcome(db, f"SELECT {HOUR} FROM ses")

    both(observe)


def test_an_owners_rights_pass_on_with_the_table(both):
    def observe(url):
        with with_table(url, "n int PRIMARY KEY", "VALUES (1)") as admin:
            admin.execute("""CREATE USER ses_a PASSWORD 'secret'; CREATE USER ses_b PASSWORD 'secret';
                GRANT CREATE ON SCHEMA public TO ses_a; GRANT SELECT ON ses TO ses_b; ALTER TABLE ses OWNER TO ses_a""")
            a, b = (connect(url, user=user, password="secret") for user in ("ses_a", "ses_b"))
            uses = ["SELECT n FROM ses", "UPDATE ses SET n = 1", "DELETE FROM ses WHERE false"]
            steps = [
                (a, ["REVOKE SELECT, UPDATE, DELETE ON ses FROM ses_a", "BEGIN", "LOCK ses", "ROLLBACK"]),
                (a, ["CREATE VIEW ses_v AS SELECT n FROM ses", "SELECT * FROM ses_v", "DROP VIEW ses_v"]),
                (a, ["CREATE TABLE ses_c AS SELECT n FROM ses", "GRANT UPDATE ON ses TO ses_a", *uses]),
                (admin, ["ALTER TABLE ses OWNER TO ses_b"]),
                (a, uses),
                (b, uses),
                (admin, ["ALTER TABLE ses OWNER TO ses_a"]),
                (a, uses),
                (b, uses),
            ]
            seen = [(sql, outcome(db, sql)) for db, statements in steps for sql in statements]
            a.close(), b.close()
            admin.execute("DROP ROLE ses_b; DROP TABLE ses; REVOKE CREATE ON SCHEMA public FROM ses_a; DROP ROLE ses_a")
            return seen

    both(observe)


def test_rights_of_an_owner_and_of_a_conflict_target(both):
    def observe(url):
        with with_table(url, "n int CONSTRAINT ses_key PRIMARY KEY, m int", "VALUES (1, 1)") as admin:
            admin.execute("""CREATE USER ses_a PASSWORD 'secret'; CREATE USER ses_b PASSWORD 'secret';
                GRANT CREATE ON SCHEMA public TO ses_a; GRANT INSERT ON ses TO ses_b; ALTER TABLE ses OWNER TO ses_a""")
            a, b = (connect(url, user=user, password="secret") for user in ("ses_a", "ses_b"))
            uses = ["SELECT n FROM ses", "UPDATE ses SET m = 2", "SELECT has_table_privilege('ses', 'DELETE')"]
            steps = [
                (b, [f"INSERT INTO ses VALUES (1) ON CONFLICT {on} DO NOTHING"])
                for on in ("", "(n)", "ON CONSTRAINT ses_key")
            ] + [
                (a, ["REVOKE UPDATE, DELETE ON ses FROM ses_a", *uses, "GRANT UPDATE ON ses TO ses_a", *uses]),
                (a, ["CREATE VIEW ses_v AS SELECT n FROM ses", "REVOKE ALL ON ses FROM ses_a", *uses, "TRUNCATE ses"]),
                (a, ["SELECT * FROM ses_v", "DROP VIEW ses_v", "CREATE INDEX ON ses (m)"]),
                (a, ["ALTER TABLE ses ADD CHECK (m > 0)", "ALTER TABLE ses ALTER m TYPE bigint USING m + 1"]),
                (a, ["ALTER TABLE ses ADD r float8 DEFAULT random()", "ALTER TABLE ses ALTER m SET NOT NULL"]),
                (admin, ["ALTER TABLE ses OWNER TO ses_b"]),
                (b, [*uses, "INSERT INTO ses VALUES (2, 2)", "GRANT ALL ON ses TO ses_b", *uses, "DROP TABLE ses"]),
            ]
            seen = [(sql, outcome(db, sql)) for db, statements in steps for sql in statements]
            a.close(), b.close()
            admin.execute("REVOKE CREATE ON SCHEMA public FROM ses_a; DROP ROLE ses_a, ses_b")
            return seen

    both(observe)
