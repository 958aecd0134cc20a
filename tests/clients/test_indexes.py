"""Descending, partial, expression and covering indexes behave as in PostgreSQL, also after dumps and backups."""

import psycopg
import pytest
from conftest import PG_BIN, new_cluster, run
from test_foreign_keys import answer

SCHEMA = """
    CREATE TYPE ik_state AS ENUM ('new', 'done');
    CREATE TABLE ik_t (id int PRIMARY KEY, mail text, n int, state text, gone bool, note varchar(9), data jsonb,
        CONSTRAINT ik_once UNIQUE NULLS NOT DISTINCT (n, note) INCLUDE (data));
    CREATE UNIQUE INDEX ON ik_t (lower(mail)) WHERE NOT gone;
    CREATE INDEX ON ik_t (n DESC, id NULLS FIRST, mail text_pattern_ops DESC NULLS LAST) INCLUDE (note, data);
    CREATE INDEX ON ik_t (((100 / n)) DESC, (n - 2), (id), upper(mail)) WHERE ((n <> 0));
    CREATE INDEX ik_new ON ik_t ((data ->> 'k')) WHERE state = 'new';
    CREATE UNIQUE INDEX ik_down ON ik_t (mail DESC);
    INSERT INTO ik_t VALUES (1, 'Ann', 1, 'new', false, 'a', '{"k": 1}'), (2, 'ann', 0, 'done', true, NULL, NULL),
        (3, NULL, NULL, NULL, NULL, NULL, '[]')"""
DROP = "ROLLBACK; DROP TABLE IF EXISTS ik_t, ik_x CASCADE; DROP TYPE IF EXISTS ik_state"
DESCRIBED = [
    "SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'ik_t'",
    "SELECT indnatts, indnkeyatts, indkey::text, indoption::text, indclass::text, indcollation::text, indisunique,"
    " indnullsnotdistinct, pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid) FROM pg_index"
    " WHERE indrelid = 'ik_t'::regclass",
    "SELECT attnum, atttypid, pg_get_indexdef(indexrelid, attnum, false) FROM pg_index"
    " JOIN pg_attribute ON attrelid = indexrelid WHERE indrelid = 'ik_t'::regclass",
    "SELECT conname, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname ~ '^ik_' AND contype = 'u'",
    "TABLE ik_t",
    "SELECT id FROM ik_t WHERE lower(mail) = 'ann' AND NOT gone",
    "SELECT id, mail, note, data FROM ik_t WHERE n >= 0",
    "SELECT id, state FROM ik_t WHERE state = 'new'",
]
# Each line runs on a new schema, and each of its parts is one message.
CASES = """
INSERT INTO ik_t VALUES (4, 'ANN', 4, '', false) ¦ INSERT INTO ik_t VALUES (4, 'ANN', 4, '', true)
  UPDATE ik_t SET gone = false WHERE id = 2 ¦ UPDATE ik_t SET gone = true WHERE id = 1 ¦ INSERT INTO ik_t VALUES (9)
  UPDATE ik_t SET gone = false WHERE id = 2 ¦ UPDATE ik_t SET data = '2', state = 'new' WHERE id = 2
INSERT INTO ik_t VALUES (4, 'ANN', 4, '', false) ON CONFLICT (lower(mail)) DO NOTHING
  INSERT INTO ik_t VALUES (4, 'ANN', 4, '', false) ON CONFLICT (lower(mail)) WHERE gone DO NOTHING
  INSERT INTO ik_t VALUES (4, 'ANN', 4, '', false) ON CONFLICT (upper(mail)) WHERE NOT gone DO NOTHING
  INSERT INTO ik_t AS t VALUES (4, 'ANN', 4, '', false) ON CONFLICT ((lower(t.mail)))
    WHERE gone = false AND n > 0 DO UPDATE SET note = excluded.mail RETURNING *
  INSERT INTO ik_t VALUES (5, 'aNN', 5, '', true) ON CONFLICT (lower(mail)) WHERE NOT gone DO UPDATE SET n = 7
  INSERT INTO ik_t VALUES (6, 'b', 6, '', false), (7, 'B', 7, '', false)
    ON CONFLICT (lower(mail)) WHERE NOT gone DO UPDATE SET n = 8
  INSERT INTO ik_t VALUES (8) ON CONFLICT ON CONSTRAINT ik_once DO UPDATE SET data = '8'
  INSERT INTO ik_t VALUES (1) ON CONFLICT (id) WHERE gone DO NOTHING
  INSERT INTO ik_t VALUES (9, 'ann', 9) ON CONFLICT (mail) DO UPDATE SET note = 'z'
CREATE INDEX ON ik_t ((random())) ¦ CREATE INDEX ON ik_t (id) WHERE now() > '2020-01-01' ¦ CREATE INDEX ON ik_t (max(n))
  CREATE INDEX ON ik_t (id) WHERE n ¦ CREATE INDEX ON ik_t (id) WHERE n = (SELECT 1) ¦ CREATE INDEX ON ik_t (lower(no))
  CREATE INDEX ON ik_t (id) INCLUDE (no) ¦ CREATE INDEX ON ik_t (id) INCLUDE ((n + 1)) ¦ CREATE INDEX ON ik_t ((1 / n))
  CREATE UNIQUE INDEX ON ik_t (lower(mail)) ¦ CREATE UNIQUE INDEX ON ik_t (note) NULLS NOT DISTINCT
  CREATE INDEX ON ik_t ((current_setting('a.b'))) ¦ CREATE INDEX ON ik_t (generate_series(1, n))
  CREATE INDEX ON ik_t ((row(n, id))) ¦ CREATE INDEX ON ik_t (((SELECT 1))) ¦ CREATE INDEX ON ik_t ((n + $1))
  CREATE UNIQUE INDEX ON ik_t (abs(1)) WHERE gone ¦ UPDATE ik_t SET gone = true WHERE id = 1
ALTER TABLE ik_t RENAME mail TO "Mail" ¦ ALTER TABLE ik_t RENAME gone TO off ¦ UPDATE ik_t SET off = false
ALTER TABLE ik_t DROP gone, DROP data ¦ UPDATE ik_t SET mail = 'ANN' WHERE id = 3
ALTER TABLE ik_t ALTER gone TYPE int USING 1 ¦ ALTER TABLE ik_t ALTER mail TYPE int USING id
  ALTER TABLE ik_t ALTER gone TYPE bool USING false ¦ ALTER TABLE ik_t ALTER n TYPE bigint, ALTER note TYPE text
  INSERT INTO ik_t VALUES (4, 'b', 9876543210, 'new', false, 'longer than it was') ¦ REINDEX TABLE ik_t
CREATE UNIQUE INDEX ON ik_t (state) WHERE gone ¦ CREATE TABLE ik_x (a text REFERENCES ik_t (state))
  CREATE UNIQUE INDEX ON ik_t (n, lower(mail)) ¦ CREATE TABLE ik_x (a int REFERENCES ik_t (n))
  CREATE TABLE ik_x (a text REFERENCES ik_t (mail), n int, b text, FOREIGN KEY (n, b) REFERENCES ik_t (n, note))
  INSERT INTO ik_x VALUES ('ann', 1, 'a'), (NULL, 5, NULL) ¦ INSERT INTO ik_x VALUES ('no')
  UPDATE ik_t SET data = '0' ¦ DELETE FROM ik_t WHERE id = 2 ¦ DELETE FROM ik_t WHERE id = 3
CREATE INDEX ON ik_t ((CASE WHEN gone THEN 'done'::ik_state END)) ¦ ALTER TYPE ik_state RENAME VALUE 'done' TO 'old'
  UPDATE ik_t SET gone = true ¦ SELECT id FROM ik_t WHERE CASE WHEN gone THEN 'old'::ik_state END > 'new'
  DROP TYPE ik_state ¦ DROP TYPE ik_state CASCADE ¦ UPDATE ik_t SET gone = NULL
BEGIN ISOLATION LEVEL REPEATABLE READ ¦ UPDATE ik_t SET state = 'new' ¦ ALTER TABLE ik_t ADD more int DEFAULT 5
  CREATE INDEX ON ik_t ((more + id) DESC) INCLUDE (more) WHERE more > 1 ¦ COMMIT
  SELECT id, more FROM ik_t WHERE more + id > 6 AND more = 5
"""


@pytest.fixture
def both(db, postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as theirs:
        yield [own.execute(SCHEMA).connection for own in (db, theirs)]
        db.execute(DROP)
        theirs.execute(DROP)


@pytest.mark.parametrize(
    "case", CASES.strip().replace("\n    ", " ").replace("\n  ", " ¦ ").split("\n"), ids=lambda case: case[:40]
)
def test_statements_are_answered_alike(both, case):
    ours, theirs = ([(sql, answer(db, sql)) for sql in case.split(" ¦ ") + DESCRIBED] for db in both)
    differences = [f"{own}\n{other}" for own, other in zip(ours, theirs, strict=True) if own != other]
    assert not differences, "\n".join(differences)


def test_a_duplicate_is_named_by_its_expression(both):
    for db in both:
        with pytest.raises(psycopg.errors.UniqueViolation) as raised:
            db.execute("UPDATE ik_t SET gone = false WHERE id = 2")
        assert raised.value.diag.message_detail == "Key (lower(mail))=(ann) already exists."


def test_loads_and_shared_builds_make_the_same_entries(both):
    steps = [
        "CREATE TABLE ik_x (id int PRIMARY KEY, n int, note text)",
        "CREATE UNIQUE INDEX ON ik_x ((-id) DESC) INCLUDE (note) WHERE n > 0",
        "INSERT INTO ik_x SELECT g, g % 3, g FROM generate_series(1, 60000) g",
        "INSERT INTO ik_x SELECT g, 1 FROM generate_series(-2147483648, -2147400000) g",
        "CREATE INDEX ON ik_x (lower(note) DESC NULLS LAST) INCLUDE (note, n) WHERE n < 2",
        "CREATE INDEX ON ik_x ((1 / (id - 40000)))",
        "CREATE UNIQUE INDEX ON ik_x ((id % 59999) DESC)",
        "UPDATE ik_x SET note = note || 'x', n = 2 - n WHERE id BETWEEN 29990 AND 30005",
    ]
    reads = [
        "SELECT id, note FROM ik_x WHERE n > 0 AND -id BETWEEN -30020 AND -30000",
        "SELECT id, n FROM ik_x WHERE n < 2 AND lower(note) LIKE '300%'",
    ]
    for sql in steps + reads:
        assert answer(both[0], sql) == answer(both[1], sql), sql
    for sql, index in zip(reads, ["ik_x_expr_note_idx", "ik_x_lower_note_n_idx"], strict=True):
        assert index in str(answer(both[0], f"EXPLAIN {sql}"))


def test_a_load_names_the_line_that_clashes_in_a_falling_index(both):
    both[0].execute("CREATE TABLE ik_x (id int PRIMARY KEY, n int); CREATE UNIQUE INDEX ON ik_x (n DESC)")
    both[0].execute("INSERT INTO ik_x VALUES (0, 70000)")
    with pytest.raises(psycopg.errors.UniqueViolation) as raised, both[0].cursor().copy("COPY ik_x FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{n}\n" for n in range(1, 120_000)))
    assert "line 70000" in str(raised.value)


def test_dumps_and_backups_carry_them(own_cluster, postgres_url, tmp_path):
    def described(url):
        with psycopg.connect(url, autocommit=True) as db:
            return [answer(db, sql) for sql in [*DESCRIBED, "UPDATE ik_t SET gone = false", DROP]]

    source, spare, dump = own_cluster.urls[0], postgres_url.removesuffix("postgres") + "ik_spare", tmp_path / "dump"
    run(PG_BIN / "psql", source, "-c", SCHEMA)
    run(PG_BIN / "psql", postgres_url, "-c", "CREATE DATABASE ik_spare")
    own_cluster.command("backup", tmp_path / "backup")
    with new_cluster() as fresh:
        fresh.command("restore", "--trust-dates", tmp_path / "backup")
        restored = described(fresh.urls[0])
    # An older one refuses a server that reports 16.
    is_new = int(run(PG_BIN / "pg_dump", "--version").split()[2].split(".")[0]) >= 16
    for origin, target in [(source, spare), (spare, source)] * is_new:
        run(PG_BIN / "pg_dump", "-Fc", "-f", dump, origin)
        assert described(origin) == restored
        run(PG_BIN / "pg_restore", "--exit-on-error", "--no-owner", "-d", target, dump)
    assert described(source) == restored
