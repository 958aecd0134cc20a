"""Foreign keys answer as in PostgreSQL, through changes of definition, deferral, loads, dumps and backups."""

import random
from contextlib import closing

import psycopg
import pytest
from conftest import PG_BIN, new_cluster, run
from generated.player import PATIENCE, Connection
from generated.search import seeds
from generated.statements import Statement
from generated.stories import PREPARED, Step
from generated.topics import foreign_keys
from psycopg.pq import DiagnosticField as Field

SCHEMA = """
    CREATE TABLE rf_p (id int PRIMARY KEY, code text UNIQUE, a int, b text, CONSTRAINT rf_ba UNIQUE (b, a));
    CREATE TABLE rf_c (id int PRIMARY KEY, p bigint REFERENCES rf_p DEFERRABLE, a int, b varchar(3) DEFAULT 'x',
        FOREIGN KEY (a, b) REFERENCES rf_p (a, b) MATCH FULL ON UPDATE CASCADE ON DELETE SET DEFAULT (b));
    CREATE TABLE rf_d (code text CONSTRAINT rf_late REFERENCES rf_p (code) ON DELETE RESTRICT INITIALLY DEFERRED);
    CREATE TABLE rf_tree (up int REFERENCES rf_tree (id) ON DELETE CASCADE, id int UNIQUE, p int);
    INSERT INTO rf_p VALUES (1, 'one', 1, 'x'), (2, 'two', 1, 'y'), (3, 'three', 2, 'y'), (4, NULL, NULL, NULL);
    INSERT INTO rf_c VALUES (1, 1, 1, 'y'), (2, NULL, 2, 'y'); INSERT INTO rf_d VALUES ('one');
    INSERT INTO rf_tree VALUES (2, 1, 9), (3, 2, 1), (1, 3, 1), (NULL, 4, 1);
    ALTER TABLE rf_tree ADD CONSTRAINT rf_old FOREIGN KEY (p) REFERENCES rf_p NOT VALID DEFERRABLE;
    COMMENT ON CONSTRAINT rf_old ON rf_tree IS 'has an orphan'"""
DROP = "ROLLBACK; DROP TABLE IF EXISTS rf_p, rf_c, rf_d, rf_tree, rf_x, rf_y CASCADE; DROP ROLE IF EXISTS rf_role"
OWN = "WHERE constraint_name ~ '^rf_' AND constraint_name !~ 'not_null'"
DESCRIBED = [
    "SELECT conname, conrelid::regclass::text, confrelid::regclass::text, conindid::regclass::text, conkey, confkey,"
    " confdelsetcols, confupdtype, confdeltype, confmatchtype, condeferrable, condeferred, convalidated,"
    " pg_get_constraintdef(oid), obj_description(oid) FROM pg_constraint WHERE contype = 'f' AND conname ~ '^rf_'",
    "SELECT conname, refobjid::regclass::text, refobjsubid, deptype FROM pg_depend JOIN pg_constraint ON oid = objid"
    " WHERE contype = 'f' AND conname ~ '^rf_'",
    "SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule"
    f" FROM information_schema.referential_constraints {OWN}",
    "SELECT constraint_name, table_name, constraint_type, is_deferrable, initially_deferred"
    f" FROM information_schema.table_constraints {OWN}",
    "SELECT constraint_name, table_name, column_name, ordinal_position, position_in_unique_constraint"
    f" FROM information_schema.key_column_usage {OWN}",
    f"SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage {OWN}",
    *(f"TABLE rf_{name}" for name in ("p", "c", "d", "tree")),
]
# Each line runs on new tables, and each of its parts is one message.
CASES = """
INSERT INTO rf_c VALUES (3, 9, NULL, NULL) ¦ INSERT INTO rf_c VALUES (1, 9, NULL, NULL)
  INSERT INTO rf_c (id) VALUES (3)
  UPDATE rf_c SET p = 5000000000 WHERE id = 1 ¦ INSERT INTO rf_d VALUES (NULL), ('no'), ('none')
  DELETE FROM rf_p WHERE id = 3 ¦ DELETE FROM rf_p WHERE id = 2 ¦ UPDATE rf_p SET b = 'long' WHERE id = 1
  UPDATE rf_p SET id = 7 WHERE id = 1 ¦ DELETE FROM rf_c; DELETE FROM rf_tree WHERE id IN (1, 4) ¦ DELETE FROM rf_p
BEGIN; INSERT INTO rf_d VALUES ('new') ¦ COMMIT ¦ BEGIN; INSERT INTO rf_d VALUES ('new') ¦ ALTER TABLE rf_d ADD n int
  END
  INSERT INTO rf_d VALUES ('new'); INSERT INTO rf_p VALUES (5, 'new') ¦ INSERT INTO rf_d VALUES ('no'); SELECT 1
  INSERT INTO rf_d VALUES ('gone'); DELETE FROM rf_d WHERE code = 'gone'
  UPDATE rf_p SET code = 'old' WHERE id = 1; UPDATE rf_p SET code = 'one' WHERE id = 4
  BEGIN; INSERT INTO rf_d VALUES ('six'); SAVEPOINT s; INSERT INTO rf_p VALUES (6, 'six')
  SET CONSTRAINTS ALL IMMEDIATE
  INSERT INTO rf_d VALUES ('no') ¦ ROLLBACK TO s; INSERT INTO rf_d VALUES ('six') ¦ COMMIT
  BEGIN; SAVEPOINT s; INSERT INTO rf_d VALUES ('no'); ROLLBACK TO s; TRUNCATE rf_d; COMMIT
BEGIN; SET CONSTRAINTS public.rf_c_p_fkey, rf_old DEFERRED; UPDATE rf_c SET p = 8 ¦ SET CONSTRAINTS rf_old IMMEDIATE
  SET CONSTRAINTS rf_c_p_fkey IMMEDIATE ¦ END ¦ SET CONSTRAINTS rf_ba DEFERRED ¦ SET CONSTRAINTS rf_ba IMMEDIATE
  SET CONSTRAINTS rf_none IMMEDIATE ¦ SET CONSTRAINTS ALL DEFERRED; UPDATE rf_c SET a = 7; DELETE FROM rf_c
  SET CONSTRAINTS ALL DEFERRED; INSERT INTO rf_tree VALUES (NULL, 5, 9); DELETE FROM rf_tree WHERE id = 5
  ALTER TABLE rf_d ALTER CONSTRAINT rf_late NOT DEFERRABLE ¦ ALTER TABLE rf_p ALTER CONSTRAINT rf_ba DEFERRABLE
ALTER TABLE rf_tree VALIDATE CONSTRAINT rf_old ¦ UPDATE rf_tree SET p = p ¦ UPDATE rf_tree SET p = 9
  UPDATE rf_tree SET p = NULL WHERE p = 9; ALTER TABLE rf_tree VALIDATE CONSTRAINT rf_old
  ALTER TABLE rf_p VALIDATE CONSTRAINT rf_ba ¦ ALTER TABLE rf_p VALIDATE CONSTRAINT rf_none
  ALTER TABLE rf_d ADD n int DEFAULT 9 REFERENCES rf_p ¦ ALTER TABLE rf_d ADD n int DEFAULT 4 REFERENCES rf_p
  ALTER TABLE rf_d ADD IF NOT EXISTS n int REFERENCES rf_c, ADD m int REFERENCES rf_c
  ALTER TABLE rf_d ADD FOREIGN KEY (m) REFERENCES rf_c
  ALTER TABLE rf_d ADD FOREIGN KEY (m, code) REFERENCES rf_p (a, b) MATCH FULL
  ALTER TABLE rf_d ADD FOREIGN KEY (n) REFERENCES rf_d (n), ADD UNIQUE (n)
CREATE TABLE rf_x (a int REFERENCES rf_none) ¦ CREATE TABLE rf_x (a int REFERENCES rf_d)
  CREATE TABLE rf_x (a int REFERENCES rf_p (a)) ¦ CREATE TABLE rf_x (a text REFERENCES rf_p)
  CREATE TABLE rf_x (a numeric REFERENCES rf_p) ¦ CREATE TABLE rf_x (a int REFERENCES rf_p (a, b))
  CREATE TABLE rf_x (a int, FOREIGN KEY (z) REFERENCES rf_p) ¦ CREATE TABLE rf_x (a int REFERENCES rf_ba)
  CREATE TABLE rf_x (a int, b int, FOREIGN KEY (a, b) REFERENCES rf_p (a, a))
  CREATE TABLE rf_x (a int REFERENCES rf_p ON DELETE SET NULL (b), b int)
  ALTER TABLE rf_tree ADD CONSTRAINT rf_old FOREIGN KEY (p) REFERENCES rf_p
  CREATE TABLE rf_x (a int, FOREIGN KEY (a) REFERENCES rf_p NOT VALID)
DROP TABLE rf_p ¦ TRUNCATE rf_p ¦ TRUNCATE rf_tree ¦ ALTER TABLE rf_p DROP CONSTRAINT rf_p_pkey
  ALTER TABLE rf_p DROP a
  BEGIN; TRUNCATE rf_p CASCADE; TABLE rf_c ¦ ROLLBACK; BEGIN; DROP TABLE rf_p CASCADE; UPDATE rf_c SET p = 9; ROLLBACK
  ALTER TABLE rf_p DROP code CASCADE ¦ ALTER TABLE rf_c DROP b, DROP CONSTRAINT rf_c_p_fkey ¦ DELETE FROM rf_p
  CREATE UNIQUE INDEX rf_i ON rf_c (a); ALTER TABLE rf_p ADD FOREIGN KEY (a) REFERENCES rf_c (a) ¦ DROP INDEX rf_i
  ALTER TABLE rf_tree DROP id ¦ REINDEX TABLE rf_c ¦ INSERT INTO rf_p VALUES (1, 1), (2, 3)
ALTER TABLE rf_p ALTER id TYPE bigint ¦ ALTER TABLE rf_p ALTER id TYPE text
  ALTER TABLE rf_c ALTER p TYPE int USING p + 8
  ALTER TABLE rf_p ALTER id TYPE int USING id + 1 ¦ ALTER TABLE rf_p ALTER id TYPE numeric(5, 1)
  ALTER TABLE rf_p RENAME id TO "Key"; ALTER TABLE rf_c RENAME CONSTRAINT rf_c_p_fkey TO rf_new
  ALTER TABLE rf_p RENAME TO rf_x ¦ UPDATE rf_c SET p = 4 ¦ UPDATE rf_c SET p = 5 ¦ DELETE FROM rf_x WHERE "Key" = 4
ALTER TABLE rf_c DISABLE TRIGGER ALL; UPDATE rf_c SET p = 9 WHERE id = 2 ¦ DELETE FROM rf_p WHERE id = 3
  ALTER TABLE rf_p DISABLE TRIGGER ALL; DELETE FROM rf_p ¦ ALTER TABLE rf_c ENABLE TRIGGER ALL ¦ UPDATE rf_c SET p = 8
CREATE TABLE rf_x (c char(3) UNIQUE, v varchar UNIQUE, f float8 UNIQUE, l int[] UNIQUE, n numeric UNIQUE)
  INSERT INTO rf_x VALUES ('a', 'a', 0.5, '{1}', 1.0), ('b', 'b ', 0.1, '{2}', 2.5)
  CREATE TABLE rf_y (c text REFERENCES rf_x (c) ON DELETE SET NULL, v char(2) REFERENCES rf_x (v) ON DELETE SET NULL)
  ALTER TABLE rf_y ADD f float4 REFERENCES rf_x (f) ON DELETE SET NULL
  ALTER TABLE rf_y ADD l int[] REFERENCES rf_x (l) ON DELETE SET NULL
  ALTER TABLE rf_y ADD n int REFERENCES rf_x (n) ON DELETE SET NULL
  INSERT INTO rf_y VALUES ('a ', 'a ', 0.5, '{1}', 1)
  INSERT INTO rf_y (v) VALUES ('b') ¦ INSERT INTO rf_y (f) VALUES (0.1) ¦ INSERT INTO rf_y (n) VALUES (3)
  BEGIN; DELETE FROM rf_x WHERE n = 1; TABLE rf_y ¦ ROLLBACK; DELETE FROM rf_x; TABLE rf_y
"""


def answer(db, sql, in_full=True):
    result = db.pgconn.exec_(sql.encode())
    state = result.error_field(Field.SQLSTATE)
    if state in (b"23503", b"23001") and in_full:
        fields = Field.SQLSTATE, Field.MESSAGE_PRIMARY, Field.MESSAGE_DETAIL, Field.TABLE_NAME, Field.CONSTRAINT_NAME
        return [result.error_field(field) for field in fields]
    if state:
        return state if in_full else state[:2]
    rows = ([result.get_value(row, at) or b"" for at in range(result.nfields)] for row in range(result.ntuples))
    return result.command_status, sorted(rows)


@pytest.fixture
def both(url, postgres_url):
    with psycopg.connect(url, autocommit=True) as ours, psycopg.connect(postgres_url, autocommit=True) as theirs:
        for db in ours, theirs:
            db.execute(SCHEMA)
        yield ours, theirs
        for db in ours, theirs:
            db.execute(DROP)


@pytest.mark.parametrize("case", CASES.strip().replace("\n  ", " ¦ ").split("\n"), ids=lambda case: case[:40])
def test_statements_are_answered_alike(both, case):
    ours, theirs = both
    for sql in case.split(" ¦ ") + DESCRIBED:
        assert answer(ours, sql) == answer(theirs, sql), sql


@pytest.mark.parametrize("seed", seeds(4))
def test_generated_transactions_defer_alike(both, seed):
    rng, (ours, theirs) = random.Random(seed), both
    messages = [foreign_keys.tables(rng, ("DEFERRABLE", "INITIALLY DEFERRED")), *foreign_keys.indexes(rng)]
    others = ["SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL IMMEDIATE", *["SET CONSTRAINTS ALL DEFERRED"] * 2]
    repair = "INSERT INTO fk_top (id) SELECT DISTINCT up FROM fk_mid WHERE up > 0 ON CONFLICT DO NOTHING"
    for _ in range(25):
        level = rng.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
        work = [rng.choice([foreign_keys.write(rng)] * 9 + others + [repair]) for _ in range(rng.randrange(1, 6))]
        messages += [f"BEGIN ISOLATION LEVEL {level}; SAVEPOINT s", *work, "COMMIT"]
    try:
        for place, sql in enumerate(messages + [f"TABLE {name}" for name in foreign_keys.NAMES]):
            assert answer(ours, sql, False) == answer(theirs, sql, False), ";\n".join(messages[: place + 1])
    finally:
        for db in both:
            db.execute(f"ROLLBACK; DROP TABLE {', '.join(foreign_keys.NAMES)}")


@pytest.mark.parametrize("server", ["url", "postgres_url"])
def test_a_batch_fails_at_its_orphan(both, server, request):
    def batch(sql, *rows):
        client.prepare(sql)
        client.send(Step("a", [Statement(sql, row, None) for row in rows], PREPARED), str)
        return client.answer(PATIENCE)

    done, failed = ["AFFECTS 1"], ["ERROR 23503"]
    with closing(Connection(request.getfixturevalue(server))) as client:
        assert batch("INSERT INTO rf_c VALUES ($1, $2, NULL, NULL)", (5, 1), (6, 9), (7, 2)) == done + failed
        assert batch("INSERT INTO rf_tree VALUES ($1, $2)", (1, 5), (7, 6), (1, 7)) == done + failed
        assert batch("INSERT INTO rf_d VALUES ($1)", ["one"], ["two"], ["one"]) == 3 * done
        assert batch("INSERT INTO rf_d VALUES ($1)", ["one"], ["none"], ["two"])[-1:] == failed
        assert client.db.execute("SELECT count(*) FROM rf_d").fetchone() == (4,)


@pytest.mark.parametrize("timing", ["", "INITIALLY DEFERRED"])
def test_a_load_is_checked_whole(db, timing):
    def load(parents):
        with db.cursor().copy("COPY rf_y FROM STDIN") as copy:
            copy.write("".join(f"{id}\t{parent}\t{(id + 1) % 9}\n" for id, parent in enumerate(parents)))

    db.execute("CREATE TABLE rf_x (id int PRIMARY KEY); INSERT INTO rf_x SELECT generate_series(0, 29999)")
    db.execute(f"CREATE TABLE rf_y (id int PRIMARY KEY, x int REFERENCES rf_x {timing}, up int REFERENCES rf_y)")
    try:
        good = [n % 30_000 for n in range(110_000)]
        for parents in [-1, *good], [*good, -1]:
            with pytest.raises(psycopg.errors.ForeignKeyViolation):
                load(parents)
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            db.execute("INSERT INTO rf_y SELECT n, n / 4 FROM generate_series(0, 120000) n")
        load(good)
        assert db.execute("SELECT count(*) FROM rf_y").fetchone() == (110_000,)
    finally:
        db.execute(DROP)


def test_a_writer_needs_no_privilege_on_the_other_table(both, url):
    both[0].execute(
        "CREATE USER rf_role PASSWORD 'secret'; GRANT INSERT ON rf_d TO rf_role; "
        "GRANT SELECT, UPDATE ON rf_p TO rf_role; ALTER TABLE rf_tree OWNER TO rf_role"
    )
    with psycopg.connect(url, user="rf_role", password="secret", autocommit=True) as db:
        db.execute("INSERT INTO rf_d VALUES ('two'); UPDATE rf_p SET a = a + 5")
        assert answer(db, "INSERT INTO rf_d VALUES ('no')")[2] == b'Key is not present in table "rf_p".'
        assert answer(db, "ALTER TABLE rf_tree ADD FOREIGN KEY (p) REFERENCES rf_p NOT VALID") == b"42501"
        assert answer(db, "ALTER TABLE rf_tree DISABLE TRIGGER ALL") == b"42501"
    assert both[0].execute("SELECT sum(a) FROM rf_c").fetchone() == (13,)


def test_psql_describes_them_alike(both, url, postgres_url):
    ours, theirs = (run(PG_BIN / "psql", own, "-Xc", r"\d rf_(p|c|d|tree)") for own in (url, postgres_url))
    assert ours == theirs and "Referenced by" in ours


def test_dumps_and_backups_carry_them(own_cluster, postgres_url, tmp_path):
    def described(url):
        with closing(psycopg.connect(url, autocommit=True)) as db:
            answers = [answer(db, sql) for sql in [*DESCRIBED, "DELETE FROM rf_p WHERE id = 3"]]
            db.execute(DROP)
            return answers

    source, dump, backup = own_cluster.urls[0], tmp_path / "dump", tmp_path / "backup"
    with psycopg.connect(source, autocommit=True) as db:
        db.execute(SCHEMA)
    own_cluster.command("backup", backup)
    # An older one refuses a server that reports 16.
    if can_dump := int(run(PG_BIN / "pg_dump", "--version").split()[2].split(".")[0]) >= 16:
        run(PG_BIN / "pg_dump", "-Fc", "-f", dump, source)
    expected = described(source)
    for url in (source, postgres_url) * can_dump:
        run(PG_BIN / "pg_restore", "--exit-on-error", "--no-owner", "-j3", "-d", url, dump)
        assert described(url) == expected
    with new_cluster() as fresh:
        fresh.command("restore", "--trust-dates", backup)
        assert described(fresh.urls[0]) == expected
