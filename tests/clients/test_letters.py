"""Letters and their cases are as in PostgreSQL's builtin locale C.UTF-8, unless a database or a collation says C."""

import random

import psycopg
import pytest
from conftest import PG_BIN, PROGRAM, new_cluster, run
from test_foreign_keys import answer
from twins import assert_alike, connect, in_database, scripts

EVERY = "(SELECT n, chr(n) AS c FROM generate_series(1, 1114111) n WHERE n NOT BETWEEN 55296 AND 57343) every"
CASED = f"(SELECT * FROM {EVERY} WHERE lower(c) <> c OR upper(c) <> c) cased"
CLASSES = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit".split()
TESTS = [
    *(f"c ~ '[[:{name}:]]'" for name in CLASSES),
    *(rf"c ~ '\{letter}'" for letter in "dsWy"),
    *(f"c ~* '{pattern}'" for pattern in ["[[:upper:]]", "[a-z]", "[^À-ɏ]", "[Α-ῼ]", r"\W"]),
    "initcap(c || 'a') LIKE '%A'",
]


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT n, lower(c), upper(c), initcap(c || c) FROM {CASED} ORDER BY n",
        f"SELECT n, c ~* c, upper(c) ~* c, c ~* ('[' || lower(c) || ']'), c ILIKE upper(c) FROM {CASED} ORDER BY n",
        pytest.param(
            f"SELECT {', '.join(f'sum(n::int8 * n) FILTER (WHERE {test})' for test in TESTS)} FROM {EVERY}",
            marks=pytest.mark.long,
        ),
    ],
    ids=["cases", "in any case", "classes"],
)
def test_every_character(sql, db, postgres_url):
    with connect(postgres_url) as theirs:
        assert db.execute(sql).fetchall() == theirs.execute(sql).fetchall()


def test_random_patterns(db, postgres_url):
    rng = random.Random(1)
    atoms = r"é É k \u212a ß . \w \W \s \S [[:upper:]] [^[:alpha:]] [à-ÿ] (\w+) (é|\W) \w{1,255} \w*?".split()
    parts = [*atoms, r"\m", r"\M", r"\y", r"\Y", "^", "$"]
    sql = "SELECT regexp_replace(%(text)s, %(pattern)s, '<\\&|\\1>', %(flags)s)"
    with connect(postgres_url) as theirs:
        for _ in range(1500):
            text = "".join(rng.choices("éÉkK\u212aß_1 \n\u00a0€٣語😀", k=rng.randrange(7)))
            pattern = "".join(rng.choices(parts, k=rng.randint(1, 3)))
            case = {"text": text, "pattern": pattern, "flags": rng.choice(["g", "gi", "gn"])}
            assert db.execute(sql, case).fetchall() == theirs.execute(sql, case).fetchall(), case


TABLE = """CREATE DOMAIN plain AS text COLLATE "C" CHECK (VALUE <> lower(VALUE))
CREATE TABLE t (d text, c text COLLATE "C", u varchar(9) COLLATE pg_c_utf8, n name, p plain)
INSERT INTO t VALUES ('Él', 'Él', 'Él', 'Él', 'Él')"""
SOURCES = [
    *"d c u n p n::text d::name d::plain::text 'É'::name c||d d||u chr(200+length(c)) coalesce(c,d)".split(),
    "min(c) OVER ()",
    "min(d) OVER (PARTITION BY c)",
    'd COLLATE "C"',
    "'É' COLLATE \"POSIX\"",
    "('É' COLLATE ucs_basic)::varchar(3)",
    'c COLLATE "default"',
    "c || u COLLATE pg_c_utf8",
    "CASE c WHEN c THEN d END",
    "(SELECT c FROM t)",
    "(SELECT d FROM t WHERE c <> '')",
    "(SELECT max(o.c) FROM t o WHERE o.d = t.d)",
    "(ARRAY(SELECT c FROM t))[1]",
    "unnest(ARRAY[c])",
    "regexp_split_to_table(c, ',')",
]
PLACES = [
    "SELECT lower(@), (@) ILIKE 'él', (@) ~ '^\\w' FROM t",
    "SELECT lower(x) FROM (SELECT DISTINCT d, @ AS x FROM t) s",
    "WITH s AS (SELECT @ AS x, random() FROM t UNION ALL SELECT 'Ü', 0) SELECT lower(min(x)) FROM s",
    "WITH RECURSIVE s (x, i) AS (SELECT (@)::text, 1 FROM t UNION SELECT lower(x), 2 FROM s)"
    " SELECT x FROM s WHERE i = 2",
]
DERIVED = "\n".join(place.replace("@", source) for source in SOURCES for place in PLACES)


@scripts(f"""
derived
{TABLE}
{DERIVED}
SELECT lower(c || u) FROM t

grouped and stored
{TABLE}
SELECT lower(x), lower(y) FROM (SELECT d COLLATE "C" AS x, d AS y FROM t GROUP BY d) s
SELECT lower(min(d)), lower(min(d COLLATE "C")), lower(c), (SELECT lower(c)) FROM t GROUP BY ROLLUP (c) ORDER BY 3
CREATE VIEW v AS SELECT c, d COLLATE "C" AS e, d FROM t ¦ CREATE TABLE copied AS TABLE v
SELECT lower(c), lower(e), lower(d) FROM v ¦ SELECT lower(c), lower(e), lower(d) FROM copied
UPDATE t SET d = lower(d), c = lower(c) RETURNING d, c, upper(c), upper(d)
PREPARE p AS SELECT lower($1 COLLATE "C"), lower($1) ¦ EXECUTE p('É')

definitions
CREATE TABLE t (id int PRIMARY KEY, d text CHECK (d ~ '^\\w+$'), c varchar(9) COLLATE "C", e text DEFAULT upper('é'),
  big text GENERATED ALWAYS AS (upper(d)) STORED)
CREATE UNIQUE INDEX ON t (lower(d)) ¦ CREATE UNIQUE INDEX ON t (lower(c)) ¦ CREATE INDEX ON t (id) WHERE d ILIKE 'mü%'
INSERT INTO t VALUES (1, 'Müller', 'É') ¦ INSERT INTO t VALUES (2, 'MÜLLER', 'x') ¦ INSERT INTO t VALUES (3, 'Öl', 'é')
INSERT INTO t VALUES (4, '€')
INSERT INTO t VALUES (5, 'öL') ON CONFLICT (lower(d)) DO UPDATE SET e = upper(excluded.d)
SELECT id FROM t WHERE lower(d) = 'öl' ¦ SELECT id FROM t WHERE lower(d COLLATE "C") = 'Öl'
SELECT id FROM t WHERE d ILIKE 'mü%' ¦ SELECT * FROM t ORDER BY id
ALTER TABLE t ALTER c TYPE varchar(20) ¦ DELETE FROM t WHERE id = 3 ¦ ALTER TABLE t ALTER c TYPE varchar(20)
SELECT id FROM t WHERE lower(c) = 'é'
""")
def test_scripts(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


@pytest.mark.parametrize(
    ("options", "locale"),
    [
        ("", "C.UTF-8"),
        ("LOCALE 'C'", "C"),
        ("LC_COLLATE 'C'", "C.UTF-8"),
        ("LOCALE 'C.UTF-8' LC_CTYPE 'POSIX'", "C"),
        ("LOCALE_PROVIDER builtin LOCALE 'C' BUILTIN_LOCALE 'C.UTF-8'", "C.UTF-8"),
    ],
)
def test_options_of_a_database(options, locale, db, url):
    db.execute(f"CREATE DATABASE lettered {options}")
    try:
        with connect(in_database(url, "lettered")) as own:
            got = own.execute("SELECT current_setting('lc_ctype'), lower('É'), lower('É' COLLATE pg_c_utf8)").fetchone()
            assert got == (locale, "É" if locale == "C" else "é", "é")
            assert f"'{locale}'" in run(PG_BIN / "pg_dump", "--create", in_database(url, "lettered"))
            own.execute("CREATE TABLE t ()")
            own.execute(f"ALTER DATABASE lettered LC_CTYPE '{locale}'")
            with pytest.raises(psycopg.errors.ObjectInUse):
                own.execute(f"ALTER DATABASE lettered LC_CTYPE '{'C.UTF-8' if locale == 'C' else 'C'}'")
    finally:
        db.execute("DROP DATABASE lettered WITH (FORCE)")


@pytest.mark.parametrize(("first", "other"), [("C", "C.UTF-8"), ("C.UTF-8", "C")])
@pytest.mark.parametrize("kind", [[], ["archive"]], ids=["portable", "archive"])
def test_a_restore_keeps_the_letters(first, other, kind, tmp_path):
    def command(cluster, name, *args):
        return run(PROGRAM, *kind, name, "--url", cluster.urls[0], tmp_path / "saved", *args)

    def shown(cluster):
        for name in "leasegrid", "other":
            with connect(in_database(cluster.urls[1], name)) as db:
                yield answer(db, "SELECT lower('Ü'), count(*) FROM t WHERE lower(name) = 'él'")
                yield answer(db, "BEGIN; INSERT INTO t VALUES ('éL'); ROLLBACK"), db.rollback()

    with new_cluster() as cluster, connect(cluster.urls[0]) as db:
        db.execute(f"ALTER DATABASE leasegrid LC_CTYPE '{first}'")
        db.execute(f"CREATE DATABASE other LOCALE '{other}'")
        for name in "leasegrid", "other":
            with connect(in_database(cluster.urls[0], name)) as own:
                own.execute("CREATE TABLE t (name text); CREATE UNIQUE INDEX ON t (lower(name))")
                own.execute("INSERT INTO t VALUES ('Él')")
        saved = list(shown(cluster))
        assert saved[0] != saved[2]
        assert saved[1] != saved[3]
        command(cluster, "backup")
    with new_cluster() as cluster, connect(cluster.urls[0]) as db:
        db.execute(f"ALTER DATABASE leasegrid LC_CTYPE '{other}'; CREATE TABLE in_the_way ()")
        with pytest.raises(AssertionError, match="only while it is empty"):
            command(cluster, "restore", "--highest-token", 0)
        db.execute("DROP TABLE in_the_way")
        command(cluster, "restore", "--highest-token", 0)
        assert list(shown(cluster)) == saved


def test_one_table_comes_into_other_letters_unless_it_relies_on_its_own(tmp_path):
    relying = {
        "keyed": "(name text); CREATE INDEX ON keyed (lower(name))",
        "partly": "(name text); CREATE INDEX ON partly (name) WHERE name ILIKE 'é%'",
        "checked": "(name text CHECK (name ~ '^[[:alpha:]]'))",
        "typed": "(name shouted)",
        "computed": "(name text, big text GENERATED ALWAYS AS (upper(name)) STORED)",
        "preset": "(name text DEFAULT upper('é'))",
    }
    with new_cluster() as cluster, connect(cluster.urls[0]) as db:

        def restore(table):
            options = "--url", cluster.urls[0], "--table", f"shop.public.{table}", "--as", "back"
            return run(PROGRAM, "archive", "restore", tmp_path / "saved", *options)

        db.execute("CREATE DATABASE shop LOCALE 'C'")
        with connect(in_database(cluster.urls[0], "shop")) as shop:
            shop.execute("CREATE DOMAIN shouted AS text CHECK (VALUE = upper(VALUE)); CREATE TYPE mood AS ENUM ('ok')")
            shop.execute("; ".join(f"CREATE TABLE {name} {rest}" for name, rest in relying.items()))
            shop.execute("""CREATE TABLE t (id serial PRIMARY KEY, name text CHECK (name <> ''), how mood DEFAULT 'ok');
                CREATE UNIQUE INDEX ON t (lower(name COLLATE "C")); INSERT INTO t (name) VALUES ('É'), ('é')""")
        run(PROGRAM, "archive", "backup", "--url", cluster.urls[0], tmp_path / "saved")
        db.execute("DROP DATABASE shop WITH (FORCE)")
        db.execute("CREATE DATABASE shop")
        with connect(in_database(cluster.urls[0], "shop")) as shop:
            shop.execute("CREATE TABLE in_use ()")
            for table in relying:
                with pytest.raises(AssertionError, match="only while it is empty.*pg_dump"):
                    restore(table)
            restore("t")
            found = """SELECT lower(name), id FROM back WHERE lower(name COLLATE "C") = 'É'"""
            assert shop.execute(found).fetchall() == [("é", 1)]


def test_definitions_keep_their_letters_when_named_from_another_database(db, url):
    db.execute("CREATE DATABASE older LOCALE 'C'")
    try:
        with connect(in_database(url, "older")) as own:
            own.execute("""CREATE DOMAIN shouted AS text CHECK (VALUE = upper(VALUE)); CREATE TABLE t (name shouted);
                CREATE VIEW v AS SELECT upper(name) AS big FROM t; CREATE MATERIALIZED VIEW m AS SELECT upper('é')""")
        db.execute("INSERT INTO older.public.t VALUES ('é')")
        assert db.execute("SELECT big, upper(big) FROM older.public.v").fetchall() == [("é", "É")]
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            db.execute("REFRESH MATERIALIZED VIEW older.public.m")
    finally:
        db.execute("DROP DATABASE older WITH (FORCE)")
