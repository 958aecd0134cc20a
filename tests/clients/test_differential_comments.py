"""What COMMENT and the smaller changes of definition leave behind, here and in PostgreSQL."""

import psycopg
import pytest
from conftest import new_cluster
from test_differential_catalogs import answer

COMMENTED = r"""
    CREATE TABLE com_t (gone int, id serial PRIMARY KEY, "a b" text CONSTRAINT com_u UNIQUE, n int CHECK (n > 0));
    CREATE TABLE com_keyless (x int, at timestamptz(6), span interval(6)[], plain time, name varchar(9));
    ALTER TABLE com_t DROP gone;
    ALTER TABLE com_keyless ADD late int;
    CREATE INDEX com_i ON com_t (n);
    CREATE INDEX com_like ON com_keyless (x, name varchar_pattern_ops);
    CREATE VIEW com_v AS SELECT n, id FROM com_t;
    CREATE VIEW com_w AS SELECT id FROM com_v;
    CREATE ROLE com_r;
    COMMENT ON TABLE com_t IS E'it''s a \\ table;\n-- of é';
    COMMENT ON COLUMN com_t."a b" IS 'text';
    COMMENT ON COLUMN public.com_t.n IS 'number';
    COMMENT ON COLUMN com_keyless.late IS 'late';
    COMMENT ON INDEX com_i IS 'index';
    COMMENT ON INDEX com_t_pkey IS 'index of the key';
    COMMENT ON CONSTRAINT com_t_pkey ON com_t IS 'key';
    COMMENT ON CONSTRAINT com_u ON com_t IS 'unique';
    COMMENT ON CONSTRAINT com_t_n_check ON com_t IS 'check';
    COMMENT ON VIEW com_v IS 'view';
    COMMENT ON COLUMN com_v.id IS 'shown';
    COMMENT ON SEQUENCE com_t_id_seq IS 'sequence';
    COMMENT ON ROLE com_r IS 'role'"""

# A comment that has lost its object shows with no name.
DESCRIBED = """
    SELECT coalesce(relname, conname)::text, objsubid, concat_ws('|', description, CASE WHEN objsubid > 0
        THEN col_description(objoid, objsubid) ELSE obj_description(objoid, classoid::regclass::name) END)
    FROM pg_description LEFT JOIN pg_class c ON (classoid, objoid) = ('pg_class'::regclass, c.oid)
    LEFT JOIN pg_constraint k ON (classoid, objoid) = ('pg_constraint'::regclass, k.oid) WHERE objoid >= 16384
    UNION ALL SELECT rolname, 0, description || shobj_description(oid, 'pg_authid')
    FROM pg_shdescription JOIN pg_roles ON oid = objoid AND classoid = 1260
    UNION ALL SELECT attname, atttypmod, format_type(atttypid, atttypmod) FROM pg_attribute
    WHERE attrelid = 'com_keyless'::regclass AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT pg_get_indexdef(indexrelid), 0, indclass::text FROM pg_index
    WHERE indrelid = 'com_keyless'::regclass
    UNION ALL SELECT column_name, 0, column_default FROM information_schema.columns WHERE table_name ~ '^com_[tw]'"""


@pytest.mark.parametrize(
    "change",
    [
        "SELECT",
        "COMMENT ON TABLE com_t IS NULL; COMMENT ON COLUMN com_t.n IS ''; COMMENT ON VIEW com_v IS 'again'",
        "ALTER TABLE com_t RENAME TO com_t2; ALTER TABLE com_t2 RENAME n TO m; ALTER INDEX com_i RENAME TO com_j",
        "ALTER TABLE com_t DROP n CASCADE; ALTER TABLE com_t ADD n int",
        "ALTER TABLE com_t DROP CONSTRAINT com_u, DROP CONSTRAINT com_t_pkey, DROP CONSTRAINT com_t_n_check",
        'ALTER TABLE com_t ALTER "a b" TYPE varchar(5); TRUNCATE com_t RESTART IDENTITY; REINDEX TABLE com_t',
        "ALTER TABLE com_keyless ADD PRIMARY KEY (x), ALTER at TYPE timestamp, ALTER plain TYPE time(6)",
        "ALTER TABLE com_keyless ALTER name TYPE int USING 1",
        "CREATE INDEX ON com_keyless (x text_pattern_ops)",
        "CREATE OR REPLACE VIEW com_v AS SELECT n, id, 1 AS more FROM com_t; ALTER SEQUENCE com_t_id_seq RESTART",
        "DROP INDEX com_i; DROP VIEW com_v CASCADE; DROP ROLE com_r",
        "SAVEPOINT s; COMMENT ON TABLE com_t IS 'undone'; ROLLBACK TO s; ALTER TABLE com_t OWNER TO com_r",
        "ALTER VIEW com_v RENAME TO com_x; ALTER TABLE com_x RENAME TO com_y; SELECT * FROM com_w, com_y",
        "ALTER SEQUENCE com_t_id_seq RENAME TO com_s; ALTER TABLE com_s RENAME TO com_q",
        "ALTER SEQUENCE com_t_id_seq RENAME TO com_s; INSERT INTO com_t (n) VALUES (1)",
        "ALTER VIEW com_v RENAME TO com_i",
        "ALTER VIEW com_t RENAME TO com_x",
        "ALTER SEQUENCE com_v RENAME TO com_x",
        "ALTER TABLE com_t DISABLE TRIGGER ALL; ALTER TABLE com_t ENABLE TRIGGER USER",
        "COMMENT ON TABLE com_none IS 'a'",
        "COMMENT ON TABLE com_v IS 'a'",
        "COMMENT ON INDEX com_t IS 'a'",
        "COMMENT ON TABLE com_i IS 'a'",
        "COMMENT ON COLUMN com_t.gone IS 'a'",
        "COMMENT ON COLUMN com_i.n IS 'a'",
        "COMMENT ON COLUMN n IS 'a'",
        "COMMENT ON CONSTRAINT com_i ON com_t IS 'a'",
        "COMMENT ON ROLE com_none IS 'a'",
    ],
)
def test_comments_and_declarations_follow_their_objects(url, postgres_url, change):
    assert answer(url, f"{COMMENTED}; {change}", DESCRIBED) == answer(postgres_url, f"{COMMENTED}; {change}", DESCRIBED)


def test_only_an_owner_comments(db, url):
    db.execute("CREATE TABLE com_mine (a int); CREATE USER com_other PASSWORD 'pw'")
    db.execute("GRANT CREATE ON SCHEMA public TO com_other; GRANT ALL ON com_mine TO com_other")
    with psycopg.connect(url, user="com_other", password="pw", autocommit=True) as other:
        for on in ("TABLE com_mine", "COLUMN com_mine.a", "ROLE com_other"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                other.execute(f"COMMENT ON {on} IS 'theirs'")
    db.execute("DROP TABLE com_mine; DROP USER com_other")


def test_a_comment_neither_waits_for_a_load_nor_is_lost_with_it(db, url):
    db.execute("CREATE TABLE com_loaded (a int PRIMARY KEY); SET lock_timeout = '5s'")
    with psycopg.connect(url, autocommit=True) as loader, loader.cursor().copy("COPY com_loaded FROM STDIN") as copy:
        copy.write("".join(f"{number}\n" for number in range(300_000)))
        while not db.execute(
            "SELECT FROM leasegrid.leases JOIN leasegrid.loads ON name = table_name WHERE name = 'com_loaded'"
        ).rowcount:
            pass
        db.execute("COMMENT ON TABLE com_loaded IS 'meanwhile'")
    assert db.execute("SELECT count(*) FROM com_loaded").fetchone() == (300_000,)
    assert db.execute("SELECT obj_description('com_loaded'::regclass)").fetchone() == ("meanwhile",)
    db.execute("DROP TABLE com_loaded")


def test_a_backup_carries_them(own_cluster, postgres_url, tmp_path):
    with psycopg.connect(own_cluster.urls[0], autocommit=True) as db:
        db.execute(COMMENTED)
    own_cluster.command("backup", tmp_path / "backup")
    with new_cluster() as fresh:
        fresh.command("restore", "--trust-dates", tmp_path / "backup")
        restored = answer(fresh.urls[0], "SELECT", DESCRIBED)
    # A backup leaves dropped columns out.
    assert restored == answer(
        postgres_url, COMMENTED.replace("gone int, ", "").replace("DROP gone", "DROP IF EXISTS gone"), DESCRIBED
    )
    assert len(restored) > 20
