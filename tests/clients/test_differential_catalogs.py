"""What the catalogs say of a schema, here and in PostgreSQL."""

import uuid
from contextlib import contextmanager

import psycopg
import pytest

DEFAULTS = {
    "bool": ["FALSE", "'f'", "'yes'::bool", "(TRUE)", "CAST('t' AS boolean)", "true::boolean", "bool 't'", "1::bool"],
    "int": ["1", "-1", "+1", "- 1", "'1'", "'-1'", "'01'::int", "1.5", "(1)", "007", "1 + 2*3"],
    "bigint": ["1", "'1'", "-1", "3000000000", "1::bigint", "'1'::int8", "(-1)::int", "NULL::int"],
    "smallint": ["1", "'1'", "-1"],
    "numeric": ["1.50", "'1.50'", "'1'", "-1.5", ".5", "5.", "1e3", "1e-3", "99999999999999999999"],
    "numeric(5,2)": ["1", "0.0", "'1.5'", "1.5::numeric(4,2)", "'1.5'::numeric(4,2)"],
    "float8": ["1", "1.5", "'1.50'", "-1.5", "'inf'", "1.5::float8"],
    "text": ["'a'", r"E'a\nb\\c'", "$$a'b$$", "'a'::varchar", "N'x'", "''", "'a'::text::text", "'a' || 'b'", "TRUE"],
    "varchar(5)": ["'a'", "'a'::text", "'a'::varchar(5)", "'a' COLLATE \"C\"", "LOWER('A')"],
    "char(3)": ["'a'", "'a  '", "'a'::char", "'a'::char(3)"],
    "bytea": ["'ab'", r"'\x00FF'"],
    "date": ["'Jan 2 2020'", "DATE '2020-1-2'", "current_date", "NOW()"],
    "time": ["'1:2'", "localtime"],
    "timestamp": ["'2020-1-2'", "current_timestamp", "Now ( )", "pg_catalog.now()", "now() + '1 DAY'"],
    "timestamptz": ["'2020-1-2 3:00+02'", "'infinity'"],
    "interval": ["'1 DAY'", "interval '90' minute", "'PT1H'"],
    "uuid": ["'A0EEBC999C0B4EF8BB6D6BB9BD380A11'", "GEN_RANDOM_UUID()"],
    "jsonb": ["""'{"b":1,"a":2}'""", "'[]'::jsonb"],
    "json": ["""'{"b":1}'"""],
    "int[]": ["'{1, 2}'", "ARRAY[1,2]", "'{}'", "array[]::int[]", "ARRAY[-1]"],
    "text[]": ["ARRAY['a','b']", """'{"a"}'"""],
    "name": ["current_user"],
}

SCHEMA = """
    CREATE TABLE cat_t (id serial PRIMARY KEY, gone int, a varchar(3) COLLATE "C" UNIQUE CHECK (a > ''),
        b bigint GENERATED ALWAYS AS IDENTITY, c text[] DEFAULT '{}', d name, e timestamptz, CHECK (true));
    ALTER TABLE cat_t DROP gone;
    CREATE INDEX cat_i ON cat_t (b, a, c, d, e);
    CREATE TABLE cat_u (n numeric, u uuid, f float8 DEFAULT nextval('cat_t_id_seq'));
    CREATE UNIQUE INDEX cat_j ON cat_u (u, n, f);
    CREATE VIEW cat_v AS SELECT a, e FROM cat_t JOIN cat_u ON n = id GROUP BY id;
    CREATE VIEW cat_w AS SELECT count(*) FROM cat_v;
    CREATE VIEW cat_x AS SELECT e, 'cat_u'::regclass::text AS name FROM cat_v;
    CREATE ROLE cat_reader;
    GRANT SELECT, INSERT ON cat_t TO cat_reader;
    GRANT USAGE ON cat_t_id_seq TO PUBLIC"""

# PostgreSQL 16, which Leasegrid reports itself as, has no rows for NOT NULL.
OBJECTS = """SELECT 'pg_class'::regclass::oid AS class, oid, relname::text AS name FROM pg_class
    UNION ALL SELECT 'pg_constraint'::regclass::oid, oid, conname::text FROM pg_constraint WHERE contype <> 'n'
    UNION ALL SELECT 'pg_namespace'::regclass::oid, oid, nspname::text FROM pg_namespace
    UNION ALL SELECT 'pg_rewrite'::regclass::oid, oid, ev_class::regclass::text FROM pg_rewrite
    UNION ALL SELECT 'pg_attrdef'::regclass::oid, oid, adrelid::regclass::text || adnum FROM pg_attrdef"""

QUERIES = [
    # Here a view depends on the whole of another, not on its columns. Up to PostgreSQL 15, also on itself.
    f"""WITH o AS ({OBJECTS}) SELECT classid::regclass::text, a.name, objsubid, refclassid::regclass::text, b.name,
        CASE WHEN b.name <> 'cat_v' THEN refobjsubid END, deptype
        FROM pg_depend JOIN o a ON (a.class, a.oid) = (classid, objid)
        JOIN o b ON (b.class, b.oid) = (refclassid, refobjid) WHERE a.name LIKE 'cat\\_%'
        AND NOT (classid = 'pg_rewrite'::regclass AND a.name = b.name AND deptype = 'n')""",
    """SELECT relname, rulename, ev_type, ev_enabled, is_instead, relhasrules
        FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class WHERE relname LIKE 'cat\\_%'""",
    """SELECT indexrelid::regclass::text, n, opcname, opcdefault, opcintype, amname, collname
        FROM pg_index, generate_series(0, 4) n JOIN pg_opclass o ON true JOIN pg_am m ON m.oid = opcmethod
        LEFT JOIN pg_collation c ON true WHERE indrelid::regclass::text LIKE 'cat\\_%' AND o.oid = indclass[n]
        AND (c.oid = indcollation[n] OR indcollation[n] = 0 AND c.oid = 100)""",
    "SELECT indkey::text, indclass::text, indcollation::text FROM pg_index WHERE indrelid = 'cat_t'::regclass",
    "SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'cat_t'::regclass AND attname ~ '^[a-e]$'",
    "SELECT attname, attcollation FROM pg_attribute WHERE attrelid IN ('cat_v'::regclass, 'cat_x'::regclass)",
    "SELECT column_name, collation_name, column_default FROM information_schema.columns WHERE table_name = 'cat_t'",
    # PostgreSQL 17 added the privilege m.
    """SELECT relname, replace(replace(relacl::text, current_user, 'me'), 'xtm', 'xt')
        FROM pg_class WHERE relname LIKE 'cat\\_%'""",
    """SELECT column_name, character_octet_length, udt_schema, dtd_identifier, is_identity, identity_generation,
        identity_start, identity_increment, identity_maximum, identity_minimum, identity_cycle, collation_schema,
        is_updatable, domain_name, interval_type FROM information_schema.columns WHERE table_name = 'cat_t'""",
    "SELECT conname, confupdtype, confdeltype FROM pg_constraint WHERE conname LIKE 'cat\\_%' AND contype <> 'n'",
    """SELECT relname, nspname, relkind, attname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        JOIN pg_attribute ON attrelid = c.oid WHERE c.oid = 'pg_class'::regclass AND attname = 'relname'""",
]


@contextmanager
def undone(url):
    with psycopg.connect(url) as db:
        yield db
        db.rollback()


def answer(url, setup, query):
    with undone(url) as db:
        try:
            db.execute(setup)
            return sorted(db.execute(query).fetchall(), key=repr)
        except psycopg.Error as error:
            return error.sqlstate


@pytest.mark.parametrize("ty", DEFAULTS)
def test_a_default_reads_back_in_the_same_spelling(url, postgres_url, ty):
    columns = ", ".join(f"c{at} {ty} DEFAULT {default}" for at, default in enumerate(DEFAULTS[ty]))
    query = """SELECT column_name, column_default, pg_get_expr(adbin, adrelid)
        FROM information_schema.columns, pg_attrdef
        WHERE table_name = 'cat_d' AND adrelid = 'cat_d'::regclass AND adnum = ordinal_position"""
    ours, theirs = (answer(server, f"CREATE TABLE cat_d ({columns})", query) for server in (url, postgres_url))
    assert ours == theirs
    assert len(ours) == len(DEFAULTS[ty])


@pytest.mark.parametrize("query", QUERIES)
def test_the_catalogs_describe_a_schema_alike(url, postgres_url, query):
    theirs = answer(postgres_url, SCHEMA, query)
    assert theirs and isinstance(theirs, list)
    assert answer(url, SCHEMA, query) == theirs


@pytest.mark.parametrize(
    ("setting", "change"),
    [
        ("search_path", 'SET search_path TO "$user", public'),
        ("search_path", "SET search_path = '$user', 'public', PG_CATALOG"),
        ("search_path", "SET search_path TO ''"),
        ("search_path", "SET SCHEMA '$user'"),
        ("search_path", "SELECT set_config('search_path', '\"$user\",  public', false)"),
        ("DateStyle", "SET DateStyle TO iso, dmy"),
        ("application_name", "SET application_name TO a, b"),
        ("app.list", "SET app.list TO a, b"),
    ],
)
def test_a_list_reads_back_alike(url, postgres_url, setting, change):
    assert answer(url, change, f"SHOW {setting}") == answer(postgres_url, change, f"SHOW {setting}")


INTERVALS = "'{0, 1 year 2 mons 3 days 04:05:06.5, -1 day +2 hours, -0.25 s, -14 mons, 100 hours, 0.000001 s}'"
ISO = "SET IntervalStyle = ISO_8601"


@pytest.mark.parametrize(
    ("setup", "query"),
    [
        (ISO, f"SELECT x::text, to_json(x)::text, x::text::interval = x FROM unnest({INTERVALS}::interval[]) x"),
        (ISO, "SELECT interval '1 day'::text, ARRAY[interval '1 hour']::text, current_setting('intervalstyle')"),
        ("RESET IntervalStyle", "SELECT interval '1 day'::text, ARRAY[interval '1 hour']::text, 1"),
        ("SET IntervalStyle = iso", "SELECT 1"),
        ("SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "SELECT to_timestamp(0)::text"),
        ("SET TIME ZONE INTERVAL '-03:20' HOUR TO MINUTE", "SELECT to_timestamp(0)::text, current_setting('timezone')"),
        ("SET TIME ZONE INTERVAL '5' HOUR", "SELECT to_timestamp(0)::text"),
        ("SET TIME ZONE INTERVAL '1 day'", "SELECT 1"),
        ("SET CONSTRAINTS ALL DEFERRED", "SELECT 1"),
        (
            "SELECT",
            """SELECT typname, typinput::text, typinput = 'array_in(cstring,oid,integer)'::regprocedure FROM pg_type
            WHERE typname ~ '^_?(bool|int[248]|date|timestamptz|numeric|uuid|jsonb?|text|interval|bytea)$'""",
        ),
        ("SELECT", "SELECT word, catcode, barelabel FROM pg_get_keywords() WHERE word < 'b'"
         " AND word <> 'absent' OR word IN ('between', 'day', 'left')"),
        (
            "SELECT",
            """SELECT castsource, casttarget, castcontext FROM pg_cast WHERE castsource <> casttarget
            AND castsource IN (20, 21, 23, 701, 1700, 1082, 1114) AND casttarget IN (20, 23, 701, 1700, 1082, 1184)""",
        ),
        ("SELECT", """SELECT parse_ident(' A . "b""C".é$1 '), parse_ident('f(int)', false)"""),
        ("SELECT", "SELECT parse_ident('a.')"),
        ("SELECT", "SELECT parse_ident('a b')"),
        ("SELECT", """SELECT parse_ident('""')"""),
        ("SELECT pg_sleep(0.01)", "SELECT now() < statement_timestamp(), statement_timestamp() <= clock_timestamp()"),
        ("SELECT", "SELECT count(DISTINCT statement_timestamp()) FROM generate_series(1, 5000)"),
        ("SELECT", "SELECT pg_is_other_temp_schema(2200), pg_my_temp_schema()"),
        (SCHEMA, "SELECT attname FROM pg_attribute WHERE attrelid = 'cat_t'::regclass AND attnum > 0"
         " AND atttypid = ANY ('{int,int8,int2}'::regtype[])"),
        (SCHEMA, "SELECT sequencename, data_type::text, start_value, min_value, max_value, increment_by, cycle,"
         " cache_size FROM pg_sequences WHERE sequencename LIKE 'cat%'"),
        (SCHEMA, "SELECT relid::regclass::text, schemaname, relname FROM pg_stat_user_tables WHERE relname ~ '^cat_'"),
        (SCHEMA, "SELECT relid::regclass::text, relname FROM pg_statio_all_tables WHERE relname ~ '^cat_'"),
        (SCHEMA, "SELECT relname, indexrelid::regclass::text, indexrelname FROM pg_stat_user_indexes"
         " WHERE relname ~ '^cat_'"),
        (SCHEMA, "SELECT count(*) FROM pg_policies"),
        (SCHEMA, "SELECT (pg_identify_object('pg_class'::regclass, oid, 0)).identity,"
         " (pg_identify_object(1259, oid, 0)).type FROM pg_class WHERE relname ~ '^cat_'"),
        (SCHEMA, "SELECT has_schema_privilege('public', 'USAGE'),"
         " has_schema_privilege('cat_reader', 2200::oid, 'create')"),
        (SCHEMA, "SELECT has_schema_privilege('nowhere', 'USAGE')"),
        (SCHEMA, "SELECT has_table_privilege('nobody_here', 'cat_t', 'SELECT')"),
        (SCHEMA, "SELECT relname, has_table_privilege('cat_reader', oid, 'select, delete'),"
         " has_any_column_privilege('cat_reader', oid, 'UPDATE')"
         " FROM pg_class WHERE relname ~ '^(cat_[tv]|pg_class)$'"),
        (SCHEMA, "SELECT has_sequence_privilege('cat_reader', 'cat_t_id_seq', p)"
         " FROM unnest('{usage,update}'::text[]) p"),
        (SCHEMA, "SELECT count(*) FROM (SELECT pg_total_relation_size('cat_t'), pg_indexes_size('public.cat_t'),"
         " pg_relation_size(oid, 'main'), pg_table_size(oid::regclass) FROM pg_class WHERE relname = 'cat_t') sizes"),
        (SCHEMA, "SELECT pg_total_relation_size('cat_none')"),
        (SCHEMA, "SELECT to_regclass('elsewhere.cat_t'), to_regclass('public.cat_t')::text"),
    ],
)  # fmt: skip
def test_what_tools_ask_is_answered_alike(url, postgres_url, setup, query):
    theirs = answer(postgres_url, setup, query)
    assert theirs and not str(theirs).startswith("426")
    assert answer(url, setup, query) == theirs


def test_what_only_newer_versions_of_postgresql_have(url):
    defaults = "SELECT column_default FROM information_schema.columns WHERE table_name = 'cat_n'"
    assert answer(url, "CREATE TABLE cat_n (a int DEFAULT 0x10, b int DEFAULT 1_000)", defaults) == [("1000",), ("16",)]
    with undone(url) as db:
        values = db.execute("SELECT uuidv7(), uuidv7(), extract(epoch FROM clock_timestamp())").fetchone()
    first, second, now = values
    assert first < second
    assert (first.version, first.variant) == (7, uuid.RFC_4122)
    assert abs((first.int >> 80) / 1000 - float(now)) < 60
