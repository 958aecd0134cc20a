"""Enums, domains, `inet`, generated columns and extensions answer as in PostgreSQL, also after dumps and backups."""

import asyncio
import ipaddress
import time
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg
import pytest
from conftest import PG_BIN, new_cluster, run
from test_foreign_keys import answer

SCHEMA = """
    CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pgcrypto WITH SCHEMA public;
    CREATE TYPE ty_mood AS ENUM ('sad', 'ok', 'it''s fine', 'happy'); CREATE TYPE "ty_None" AS ENUM ();
    CREATE DOMAIN ty_size AS numeric(5, 1) DEFAULT 1 CHECK (VALUE > 0);
    CREATE DOMAIN ty_small AS ty_size NOT NULL CONSTRAINT ty_low CHECK (VALUE < 10);
    CREATE DOMAIN ty_good AS ty_mood DEFAULT 'happy' CHECK (VALUE > 'sad');
    CREATE TABLE ty_keys (mood ty_mood PRIMARY KEY, good ty_good, id uuid DEFAULT uuid_generate_v4());
    CREATE TABLE ty_t (id serial PRIMARY KEY,
        code text GENERATED ALWAYS AS (id::text || '/' || size::text) STORED UNIQUE,
        mood ty_mood DEFAULT 'ok' REFERENCES ty_keys ON UPDATE CASCADE, moods ty_mood[] DEFAULT '{ok}', size ty_small,
        ip inet DEFAULT '::1', low bool GENERATED ALWAYS AS (mood <= 'ok') STORED, CHECK (moods <> '{ok,ok}'));
    CREATE INDEX ON ty_t (mood, ip);
    CREATE VIEW ty_v AS SELECT id, mood, ty_mood 'ok' AS usual, id::ty_size n FROM ty_t WHERE mood IN ('ok', 'happy');
    INSERT INTO ty_keys VALUES ('happy'), ('sad'), ('ok');
    INSERT INTO ty_t (mood, moods, size, ip) VALUES ('happy', '{"it''s fine",NULL}', 2.25, '10.1.2.3/8'),
        ('sad', '{}', 3, '10.0.0.1'), (DEFAULT, DEFAULT, DEFAULT, DEFAULT);
    COMMENT ON TYPE ty_mood IS 'how'; COMMENT ON DOMAIN ty_size IS 'how much'"""
DROP = """ROLLBACK; DEALLOCATE ALL; DROP TABLE IF EXISTS ty_t, ty_keys, ty_x CASCADE;
    DROP TYPE IF EXISTS ty_mood, "ty_None", ty_size, ty_small, ty_good, ty_new, public.point CASCADE;
    DROP EXTENSION IF EXISTS "uuid-ossp", pgcrypto"""
DESCRIBED = [
    "SELECT typname, typtype, typcategory, typlen, typnotnull, format_type(nullif(typbasetype, 0), typtypmod),"
    " obj_description(oid, 'pg_type'), oid::regtype::text FROM pg_type WHERE typname ~ '^ty_' AND typtype <> 'c'",
    "SELECT enumtypid::regtype::text, array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum"
    " WHERE enumtypid::regtype::text ~ '^ty_' GROUP BY 1",
    "SELECT relname, attname, format_type(atttypid, atttypmod), attgenerated, atthasdef FROM pg_attribute"
    " JOIN pg_class ON oid = attrelid WHERE relname ~ '^ty_' AND relkind = 'r' AND attnum > 0 AND NOT attisdropped",
    "SELECT column_name, data_type, udt_schema, udt_name, is_generated, generation_expression IS NULL, domain_name"
    " FROM information_schema.columns WHERE table_name IN ('ty_t', 'ty_keys') AND column_name <> 'size'",
    "SELECT column_default FROM information_schema.columns WHERE table_name IN ('ty_t', 'ty_keys')",
    "SELECT conname, contypid::regtype::text FROM pg_constraint WHERE conname ~ '^ty_' AND contype = 'c'",
    "SELECT extname FROM pg_extension WHERE extnamespace = 'public'::regnamespace",
    "TABLE ty_t",
    "TABLE ty_v",
    "SELECT mood, good, id IS NULL FROM ty_keys",
]
# Each line runs on a new schema, and each of its parts is one message.
CASES = """
SELECT 'no'::ty_mood ¦ SELECT 'ok'::ty_mood = 'ok'::text ¦ SELECT 1::ty_mood ¦ SELECT 'ok'::ty_mood::bytea
  SELECT 'ok'::ty_mood::"ty_None" ¦ SELECT 'ok'::ty_mood(3) ¦ UPDATE ty_t SET mood = 'ok'::text
  SELECT length(mood) FROM ty_t
  SELECT enum_first(mood), enum_last(mood), enum_range(mood), enum_range(mood, NULL), enum_range('ok', mood) FROM ty_t
  SELECT enum_first(NULL::"ty_None") ¦ SELECT enum_range(NULL::"ty_None") ¦ SELECT enum_first(1)
  SELECT mood || '!', concat(mood, ip), format('%L', moods), to_json(moods), row(mood, ip), pg_typeof(moods) FROM ty_t
  SELECT jsonb_build_object(mood, ip), array_to_string(moods, '-'), moods::text[], quote_literal(mood) FROM ty_t
  SELECT array_agg(mood ORDER BY mood), jsonb_agg(mood ORDER BY id), max(mood) FROM ty_t
  SELECT 'ty_mood[]'::regtype, to_regtype('public."ty_None"'), to_regtype('ty_new') ¦ INSERT INTO ty_keys VALUES ('ok')
  CREATE TYPE ty_t AS ENUM () ¦ CREATE TYPE ty_mood AS ENUM () ¦ CREATE TABLE ty_mood ()
  ALTER TABLE ty_t RENAME TO ty_mood
  CREATE TYPE point AS ENUM ('a'); CREATE TABLE ty_x (a public.point DEFAULT 'a')
  INSERT INTO ty_x DEFAULT VALUES RETURNING a
PREPARE p (ty_mood) AS INSERT INTO ty_keys VALUES ($1) RETURNING mood ¦ PREPARE q AS SELECT max(mood) FROM ty_keys
  ALTER TYPE ty_mood ADD VALUE 'wild' ¦ ALTER TYPE ty_mood ADD VALUE 'meh' BEFORE 'ok' ¦ EXECUTE p ('wild') ¦ EXECUTE q
  ALTER TYPE ty_mood ADD VALUE '' AFTER 'sad' ¦ EXECUTE p ('') ¦ EXECUTE p ('meh') ¦ ALTER TYPE ty_mood ADD VALUE 'ok'
  ALTER TYPE ty_mood ADD VALUE IF NOT EXISTS 'ok' ¦ ALTER TYPE ty_mood ADD VALUE 'a' AFTER 'b'
  ALTER TYPE ty_size ADD VALUE 'a' ¦ ALTER TYPE ty_mood RENAME VALUE 'ok' TO 'so so'
  ALTER TYPE ty_mood RENAME VALUE 'wild' TO 'ok' ¦ EXECUTE q ¦ ALTER TYPE ty_mood RENAME VALUE 'ok' TO 'sad'
  ALTER TYPE ty_mood RENAME TO ty_new ¦ INSERT INTO ty_t DEFAULT VALUES
  BEGIN; ALTER TYPE ty_new ADD VALUE 'never'; ROLLBACK ¦ EXECUTE p ('never') ¦ UPDATE ty_t SET moods = '{so so,so so}'
DROP TYPE ty_mood ¦ DROP TYPE ty_new ¦ DROP TYPE IF EXISTS ty_new, "ty_None" ¦ DROP DOMAIN ty_mood
  DROP TYPE ty_mood CASCADE
CREATE TABLE ty_x AS SELECT mood, moods FROM ty_t ¦ CREATE TYPE ty_new AS ENUM ('happy', 'ok', 'sad')
  ALTER TABLE ty_x ALTER mood TYPE ty_new ¦ ALTER TABLE ty_x ALTER mood TYPE ty_new USING mood::text::ty_new
  ALTER TABLE ty_x ALTER moods TYPE text[], ADD late ty_new NOT NULL DEFAULT 'ok' ¦ SELECT *, mood < late FROM ty_x
SELECT 0::ty_size ¦ SELECT 0::ty_small ¦ SELECT 10::ty_small ¦ SELECT NULL::ty_small
  SELECT NULL::ty_size, '1.26'::ty_small ¦ SELECT (id - 1)::ty_size FROM ty_t
  SELECT CASE WHEN id > 1 THEN (id - 1)::ty_size END FROM ty_t ¦ SELECT 'sad'::ty_good ¦ UPDATE ty_t SET size = NULL
  UPDATE ty_t SET size = 0.04 WHERE id = 1 ¦ UPDATE ty_keys SET good = mood WHERE mood = 'sad'
  ALTER DOMAIN ty_size ADD CHECK (VALUE < 3) ¦ ALTER DOMAIN ty_size ADD CHECK (VALUE < 4) ¦ UPDATE ty_t SET size = 4
  ALTER DOMAIN ty_size DROP CONSTRAINT ty_size_check1 ¦ ALTER DOMAIN ty_size DROP CONSTRAINT no
  UPDATE ty_t SET size = 4 ¦ ALTER DOMAIN ty_size SET DEFAULT 5
  CREATE TABLE ty_x (a ty_size, b ty_small, c ty_size DEFAULT NULL, d int DEFAULT 0) ¦ INSERT INTO ty_x DEFAULT VALUES
  ALTER DOMAIN ty_size SET NOT NULL ¦ ALTER TABLE ty_x ALTER d TYPE ty_size ¦ ALTER TABLE ty_x ADD e ty_size DEFAULT 0
  ALTER TABLE ty_x ADD e ty_size, ALTER b TYPE int ¦ TABLE ty_x ¦ CREATE DOMAIN ty_new AS int UNIQUE
  CREATE DOMAIN ty_new serial ¦ CREATE DOMAIN ty_new int CHECK (a > 0) ¦ ALTER DOMAIN ty_small DROP NOT NULL
  ALTER DOMAIN ty_size RENAME TO ty_new ¦ UPDATE ty_t SET size = NULL WHERE id = 2
DROP DOMAIN ty_size ¦ ALTER TABLE ty_t DROP code ¦ DROP DOMAIN ty_size CASCADE
DROP DOMAIN ty_size CASCADE ¦ INSERT INTO ty_t DEFAULT VALUES RETURNING *
CREATE DOMAIN ty_new int; CREATE TABLE ty_x (a ty_new PRIMARY KEY, b int GENERATED ALWAYS AS (a) STORED, c int)
  INSERT INTO ty_x VALUES (1) ¦ DROP DOMAIN ty_new CASCADE ¦ TABLE ty_x
INSERT INTO ty_t (code) VALUES ('a') ¦ INSERT INTO ty_t VALUES (DEFAULT, DEFAULT) RETURNING *
  UPDATE ty_t SET low = true ¦ UPDATE ty_t SET low = DEFAULT
  UPDATE ty_t SET id = nextval('ty_t_id_seq') WHERE id = 1 RETURNING code
  UPDATE ty_keys SET mood = 'it''s fine' WHERE mood = 'sad' ¦ ALTER TABLE ty_t ALTER code SET DEFAULT 'a'
  INSERT INTO ty_t (id, size) VALUES (2, 3) ON CONFLICT (code) DO UPDATE SET size = length(excluded.code) RETURNING *
  ALTER TABLE ty_t ALTER size TYPE int ¦ ALTER TABLE ty_t ADD a float GENERATED ALWAYS AS (random()) STORED
  ALTER TABLE ty_t ADD a date GENERATED ALWAYS AS (current_date) STORED
  ALTER TABLE ty_t ADD a text GENERATED ALWAYS AS (code) STORED
  ALTER TABLE ty_t ADD a text GENERATED ALWAYS AS (mood::text) STORED
  ALTER TABLE ty_t ADD a int DEFAULT 1 GENERATED ALWAYS AS (1) STORED
  ALTER TABLE ty_t ADD a timestamptz GENERATED ALWAYS AS (now()) STORED
  ALTER TABLE ty_t ADD a ty_size GENERATED ALWAYS AS (-id) STORED
  ALTER TABLE ty_t ADD a int NOT NULL GENERATED ALWAYS AS (size / 2) STORED ¦ ALTER TABLE ty_t DROP size CASCADE
CREATE TABLE ty_x (a int, b int GENERATED ALWAYS AS (10 / a) STORED PRIMARY KEY CHECK (b > 0), c int)
  INSERT INTO ty_x VALUES (0) ¦ INSERT INTO ty_x VALUES (4) ¦ INSERT INTO ty_x VALUES (5) ¦ INSERT INTO ty_x VALUES (11)
  INSERT INTO ty_x VALUES (NULL) ¦ UPDATE ty_x SET c = 1 WHERE b = 2 ¦ UPDATE ty_x SET a = 1 WHERE b = 2
  INSERT INTO ty_x SELECT * FROM ty_x ¦ TABLE ty_x
  ALTER TABLE ty_x ADD FOREIGN KEY (b) REFERENCES ty_t ON DELETE SET NULL
SELECT uuid_generate_v3(uuid_ns_dns(), 'a'), public.uuid_generate_v5(uuid_ns_url(), 'é')
  SELECT uuid_nil(), uuid_ns_oid(), uuid_ns_x500()
  SELECT substr(u::text, 15, 1) FROM unnest(ARRAY[uuid_generate_v1(), uuid_generate_v1mc(), public.gen_random_uuid()]) u
  CREATE EXTENSION pgcrypto ¦ CREATE EXTENSION IF NOT EXISTS pgcrypto ¦ DROP EXTENSION pgcrypto
  DROP EXTENSION pgcrypto ¦ SELECT public.gen_random_uuid() ¦ SELECT gen_random_uuid() IS NULL
  SELECT digest('a', 'md5') ¦ DROP EXTENSION "uuid-ossp" ¦ DROP EXTENSION "uuid-ossp" CASCADE
  SELECT uuid_generate_v4() ¦ INSERT INTO ty_keys VALUES ('it''s fine')
"""
ADDRESSES = """10.1.2.3 10.1.2.3/8 10.0.0.0/8 10.1.0.0/16 10/8 10.1/16 010.1.2.3/32 0.0.0.0/0 255.255.255.255/31
    9.0.0.1 :: ::1 ::/0 ::1.2.3.4 ::ffff:1.2.3.4/120 1:0:0:2:0:0:0:3 1:0:2:3:4:5:6:7 FE80::A/64 fe80::/10""".split()
MISTAKES = [
    "",
    "10",
    "10.1.2",
    "10/24",
    "1.2.3.256",
    "1.2.3.4/33",
    "1.2.3.4.5",
    " 1.2.3.4",
    "::/129",
    "1::2::3",
    "1.2.3.4/",
]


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
    answers = [(sql, *(answer(db, sql) for db in both)) for sql in case.split(" ¦ ") + DESCRIBED]
    differences = [f"{sql}\n{ours}\n{theirs}" for sql, ours, theirs in answers if ours != theirs]
    assert not differences, "\n".join(differences)


def test_addresses_are_read_ordered_and_computed_alike(both):
    ours, theirs = both
    each = f"unnest('{{{','.join(ADDRESSES)}}}'::inet[])"
    for sql in [
        f"SELECT a, a::text, host(a), abbrev(a), family(a), masklen(a), netmask(a), hostmask(a) FROM {each} a",
        f"SELECT broadcast(a), set_masklen(a, 9), set_masklen(a, -1), a || '', to_json(a) FROM {each} a",
        f"SELECT a, b, a < b, a = b, a << b, a <<= b, a >> b, a >>= b, a && b FROM {each} a, {each} b",
    ]:
        assert answer(ours, sql) == answer(theirs, sql) and isinstance(answer(ours, sql), tuple)
    for mistake in MISTAKES:
        assert [answer(db, f"SELECT '{mistake}'::inet") for db in both] == [b"22P02"] * 2, mistake


def test_what_is_missing_is_refused_by_name(both):
    for sql, name in [
        ("SELECT crypt('a', 'b')", "crypt of pgcrypto"),
        ("CREATE EXTENSION hstore", "hstore"),
        ("CREATE TYPE ty_new AS (a ty_size)", "composite"),
        ("SELECT NULL::ty_size[]", "array of a domain"),
        ("SELECT random()::ty_size", "volatile"),
        ("SELECT nextval('ty_t_id_seq')::ty_size", "volatile"),
        ("ALTER DOMAIN ty_size ADD CHECK (VALUE::ty_small > 0)", "cast to a domain"),
        ("ALTER TABLE ty_t ADD a int GENERATED ALWAYS AS (id)", "STORED"),
    ]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=name):
            both[0].execute(sql)


@pytest.mark.parametrize(("format", "count"), [("text", 3), ("binary", 40_000)])
def test_copy_leaves_generated_columns_out(both, format, count):
    def copied(db):
        db.execute(f"INSERT INTO ty_t (size) SELECT 1 + n % 9 FROM generate_series(1, {count}) n ORDER BY n")
        with db.cursor().copy(f"COPY ty_t TO STDOUT (FORMAT {format})") as copy:
            return b"".join(copy)

    for db, data in zip(both, [copied(db) for db in both][::-1], strict=True):
        db.execute("TRUNCATE ty_t")
        with db.cursor().copy(f"COPY ty_t FROM STDIN (FORMAT {format})") as copy:
            copy.write(data)
        assert answer(db, "COPY ty_t (code) TO STDOUT") == answer(db, "COPY ty_t (code) FROM STDIN") == b"42P10"
        right = db.execute("SELECT count(*) FROM ty_t WHERE code = id || '/' || size AND low = (mood <= 'ok')")
        assert right.fetchone() == (count + 3,)
    ours, theirs = (answer(db, "SELECT * FROM ty_t WHERE id < 4") for db in both)
    assert ours == theirs


def test_a_driver_reads_and_writes_them_in_binary_while_another_node_adds_labels(both, cluster):
    async def work():
        db, address = await asyncpg.connect(cluster.urls[-1]), ipaddress.ip_interface("fe80::1/64")
        change = await db.prepare("UPDATE ty_t SET moods = $1, ip = $2, size = $3 WHERE mood = $4 RETURNING moods, ip")
        read = await db.prepare("SELECT good FROM ty_keys WHERE mood = $1")
        for label in map(str, range(5)):
            both[0].execute(f"ALTER TYPE ty_mood ADD VALUE '{label}' BEFORE 'happy'")
            both[0].execute("UPDATE ty_keys SET good = %s", [label])
            assert await read.fetchval("ok") == label
            assert tuple(await change.fetchrow([label, None], address, 2, "ok")) == ([label, None], address)
        await db.close()

    asyncio.run(work())
    (oid,) = both[0].execute("SELECT 'ty_mood'::regtype::oid").fetchone()
    result = both[0].pgconn.exec_params(b"SELECT $1", [b"ok"], [oid], [1], 1)
    assert (result.ftype(0), result.get_value(0, 0)) == (oid, b"ok")


def test_a_table_that_was_being_filled_meanwhile_gets_a_new_label(both, url):
    with psycopg.connect(url) as changer, ThreadPoolExecutor() as pool:
        changer.execute("ALTER TYPE \"ty_None\" ADD VALUE 'a'")
        sql = "CREATE TABLE ty_x AS SELECT NULL::\"ty_None\" a, nextval('ty_t_id_seq')"
        filling = pool.submit(both[0].execute, sql)
        while not filling.done() and changer.execute("SELECT last_value FROM ty_t_id_seq").fetchone() == (3,):
            time.sleep(0.01)
        changer.commit()
        filling.result()
    assert both[0].execute("UPDATE ty_x SET a = 'a' RETURNING a").fetchall() == [("a",)]


def test_a_leased_key_shows_as_its_label(both):
    with both[0].transaction():
        both[0].execute("SELECT FROM ty_keys WHERE mood = 'ok' FOR UPDATE")
        assert (
            both[0].execute("SELECT key FROM leasegrid.leases WHERE table_name = 'ty_keys' AND key = 'ok'").fetchone()
        )


def test_only_its_owner_changes_a_type(both, url):
    both[0].execute("CREATE USER ty_user PASSWORD 'a'; ALTER TYPE \"ty_None\" OWNER TO ty_user")
    with psycopg.connect(url, user="ty_user", password="a", autocommit=True) as db:
        for sql in [
            "ALTER TYPE ty_mood ADD VALUE 'a'",
            "ALTER DOMAIN ty_size DROP DEFAULT",
            "COMMENT ON TYPE ty_mood IS NULL",
            "CREATE TYPE ty_new AS ENUM ()",
            "DROP TYPE ty_mood CASCADE",
            "DROP EXTENSION pgcrypto",
        ]:
            assert answer(db, sql) == b"42501", sql
        db.execute("ALTER TYPE \"ty_None\" ADD VALUE 'a'")
    assert answer(both[0], "DROP USER ty_user") == b"2BP01"
    both[0].execute('DROP TYPE "ty_None"; DROP USER ty_user')


def test_dumps_and_backups_carry_them(own_cluster, postgres_url, tmp_path):
    def execute(url, sql):
        with psycopg.connect(url, autocommit=True) as db:
            db.execute(sql)

    def described(url):
        with psycopg.connect(url, autocommit=True) as db:
            more = ["UPDATE ty_t SET size = 0", "INSERT INTO ty_t DEFAULT VALUES RETURNING *"]
            answers = [answer(db, sql) for sql in DESCRIBED + more]
            db.execute(DROP)
            return answers

    source, backup = own_cluster.urls[0], tmp_path / "backup"
    execute(source, SCHEMA + "; ALTER TYPE ty_mood ADD VALUE 'meh' BEFORE 'ok'")
    own_cluster.command("backup", backup)
    execute(postgres_url, "CREATE DATABASE ty_spare")
    spare, answers = postgres_url.removesuffix("postgres") + "ty_spare", []
    # An older one refuses a server that reports 16.
    if int(run(PG_BIN / "pg_dump", "--version").split()[2].split(".")[0]) >= 16:
        for origin, target in (source, source), (source, spare), (spare, source):
            run(PG_BIN / "pg_dump", "-Fc", "-f", tmp_path / "dump", origin)
            answers.append(described(origin))
            run(PG_BIN / "pg_restore", "--exit-on-error", "--no-owner", "-d", target, tmp_path / "dump")
    answers.append(described(source))
    with new_cluster() as fresh:
        fresh.command("restore", "--trust-dates", backup)
        assert [described(fresh.urls[0])] * len(answers) == answers
