"""Errors name the constraint that a row broke, in the fields that drivers read."""

import psycopg
import pytest

TABLES = """
CREATE TABLE err_t (id int PRIMARY KEY, n int NOT NULL, m int,
    CONSTRAINT low CHECK (n < 9), CONSTRAINT high CHECK (n > 0));
INSERT INTO err_t VALUES (1, 1, NULL), (2, 1, NULL);
CREATE TABLE err_u (id int PRIMARY KEY, email text UNIQUE);
INSERT INTO err_u VALUES (1, 'a'), (2, 'b')
"""
STATEMENTS = [
    "INSERT INTO err_t VALUES (1, 1)",
    "INSERT INTO err_t VALUES (3, NULL)",
    "INSERT INTO err_t VALUES (3, 0)",
    "INSERT INTO err_t VALUES (3, 1), (3, 1)",
    "INSERT INTO err_t SELECT id + 5, n * 9 FROM err_t",
    "INSERT INTO err_t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 9",
    "UPDATE err_t SET n = n - 1 WHERE id = 1",
    "UPDATE err_t SET n = n + 8 WHERE id = 1",
    "UPDATE err_t SET n = m WHERE id = 1",
    "UPDATE err_t SET n = n / 0 WHERE id = 1",
    "UPDATE err_t SET id = 2 WHERE id = 1",
    "INSERT INTO err_u VALUES (1, 'c')",
    "INSERT INTO err_u VALUES (3, 'a')",
    "UPDATE err_u SET email = 'a'",
    "COPY err_u FROM STDIN",
    "CREATE UNIQUE INDEX one_n ON err_t (n)",
    "ALTER TABLE err_t ADD CONSTRAINT big CHECK (n > 1)",
    "ALTER TABLE err_t ALTER m SET NOT NULL",
]


def fields(db, sql):
    with pytest.raises(psycopg.Error) as caught:
        if sql.startswith("COPY"):
            with db.cursor().copy(sql) as copy:
                copy.write("3\ta\n")
        else:
            db.execute(sql)
    db.rollback()
    said = caught.value.diag
    return said.sqlstate, said.schema_name, said.table_name, said.constraint_name, said.column_name


@pytest.mark.parametrize("autocommit", [True, False])
def test_an_error_names_its_constraint(url, postgres_url, autocommit):
    def observe(url):
        with psycopg.connect(url, autocommit=autocommit) as db:
            db.execute(TABLES)
            db.commit()
            found = {sql: fields(db, sql) for sql in STATEMENTS}
            db.execute("DROP TABLE err_t, err_u")
            return found

    assert observe(url) == observe(postgres_url)


def test_a_failed_block_prepares_nothing_even_with_a_cached_plan(url, postgres_url):
    def observe(url):
        with psycopg.connect(url) as db:
            db.pgconn.prepare(b"cached", b"SELECT 1")
            with pytest.raises(psycopg.errors.DivisionByZero):
                db.execute("SELECT 1 / 0")
            results = [db.pgconn.prepare(text, text) for text in (b"SELECT 1", b"SELECT 2", b"ROLLBACK")]
            return [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in results]

    assert observe(url) == observe(postgres_url) == [b"25P02", b"25P02", None]
