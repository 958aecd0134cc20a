"""A role's limits and its grants of single columns outlast every kind of copy."""

import psycopg
from conftest import PG_BIN, new_cluster, run
from test_archive import ANY_TOKENS, Archive
from test_pg_dump import needs_pg_dump

ROLES = """CREATE USER clerk CONNECTION LIMIT 3; CREATE ROLE auditor IN ROLE pg_read_all_data;
    ALTER ROLE clerk SET leasegrid.share = 20; ALTER ROLE clerk SET leasegrid.max_statement_time = '1min'"""
TABLES = """CREATE TABLE people (gone int, id int, "Region" text, iban text); ALTER TABLE people DROP gone;
    CREATE VIEW shown AS SELECT iban, id FROM people; REVOKE SELECT ON people FROM leasegrid;
    GRANT SELECT (id, "Region"), UPDATE ("Region") ON people TO clerk; GRANT SELECT (id) ON shown TO PUBLIC"""
LIMITS = """SELECT rolname, rolconnlimit, rolconfig, has_table_privilege(rolname, 'shown', 'SELECT')
    FROM pg_roles WHERE rolname IN ('auditor', 'clerk') ORDER BY 1"""
GRANTS = """SELECT attrelid::regclass::text, attname, attacl::text FROM pg_attribute WHERE attacl IS NOT NULL
    ORDER BY 1, 2"""
SHOWN = "SET ROLE clerk; SELECT string_agg(column_name, ' ' ORDER BY column_name) FROM information_schema.columns"


def ask(cluster, query):
    with psycopg.connect(cluster.urls[0], autocommit=True) as db:
        result = db.execute(query).set_result(-1)
        return result.fetchall() if result.description else None


@needs_pg_dump
def test_limits_and_column_grants_outlast_backups_and_dumps(own_cluster, tmp_path):
    ask(own_cluster, f"{ROLES}; {TABLES}")
    expected = [ask(own_cluster, query) for query in (LIMITS, GRANTS)]
    assert expected[0] == [
        ("auditor", -1, None, True),
        ("clerk", 3, ["leasegrid.max_statement_time=1min", "leasegrid.share=20"], False),
    ]
    assert [name for _, name, _ in expected[1]] == ["Region", "id", "id"]
    assert ask(own_cluster, f"{SHOWN} WHERE table_name = 'people'") == [("Region id",)]

    archive = Archive(tmp_path / "archive")
    archive("backup", cluster=own_cluster)
    own_cluster.command("backup", tmp_path / "backup")
    run(PG_BIN / "pg_dump", "-Fc", "-f", tmp_path / "dump", own_cluster.urls[0])
    with new_cluster() as other:

        def restore_dump():
            ask(other, ROLES)
            run(PG_BIN / "pg_restore", "--exit-on-error", "-d", other.urls[0], tmp_path / "dump")

        for restore in (
            lambda: archive("restore", ANY_TOKENS, cluster=other),
            lambda: other.command("restore", "--trust-dates", tmp_path / "backup"),
            restore_dump,
        ):
            restore()
            assert [ask(other, query) for query in (LIMITS, GRANTS)] == expected
            ask(other, "DROP TABLE people CASCADE; DROP ROLE clerk, auditor")
