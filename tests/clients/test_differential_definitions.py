"""Views, checks and defaults mean what they do in PostgreSQL, through random DDL and then a backup and restore.

Both servers get the same seeded statements, from sessions whose time zone and date order keep changing. Names come
from a few, so that later ones collide with those that a definition relies on. FIRST_SEED=100 SEEDS=50 tries others.
"""

import random

import psycopg
import pytest
from conftest import new_cluster
from generated.search import seeds
from server import Server

STEPS = 250
RELATIONS = ["a", "b", "c", "d", "u", "v", "w", '"Odd one"', "s", "q"]
COLUMNS = ["id", "x", "y", "z", "n", '"select"', "total"]
ZONES = ["UTC", "Asia/Tokyo", "America/Lima"]
# Each zone puts these on a different side of the rows' times.
TIMES = ["'2027-01-02'", "'2027-01-02 03:00'", "'01/02/2027'"]
KINDS = {"r": "TABLE", "v": "VIEW", "S": "SEQUENCE"}
LISTING = """SELECT quote_ident(relname), relkind, quote_ident(attname), format_type(atttypid, atttypmod)
    FROM pg_class c JOIN pg_namespace s ON s.oid = relnamespace
    LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND relkind <> 'S'
    WHERE nspname = 'public' AND relkind IN ('r', 'v', 'S') ORDER BY relname, attnum"""


def schema(server):
    """Each relation's kind, and its columns with their types."""
    found = {}
    for name, kind, column, ty in server.db.execute(LISTING):
        columns = found.setdefault(name, (KINDS[kind], {}))[1]
        if column:
            columns[column] = ty
    return found


def rows(server, query):
    answer = server.answer(query)
    return answer if isinstance(answer, str) else (answer[1], sorted(answer[2], key=repr))


def contents(server):
    relations = schema(server).items()
    return {name: (own, own[0] != "SEQUENCE" and rows(server, f"SELECT * FROM {name}")) for name, own in relations}


def wipe(server):
    for name, (kind, _) in sorted(schema(server).items(), key=lambda item: item[1][0] == "SEQUENCE"):
        server.db.execute(f"DROP {kind} IF EXISTS {name} CASCADE")


class Statements:
    """Most of them are valid in `self.schema`."""

    def __init__(self, seed):
        self.rng, self.schema = random.Random(seed), {}
        self.pick = self.rng.choice

    def relation(self, *kinds):
        return self.pick([name for name, (kind, _) in self.schema.items() if kind in kinds] or RELATIONS)

    def has(self, kind):
        return sum(own == kind for own, _ in self.schema.values())

    def free_name(self):
        return self.pick([name for name in RELATIONS if name not in self.schema] or RELATIONS)

    def columns(self, relation):
        return self.schema.get(relation, ("", {}))[1]

    def column(self, relation, ty="int"):
        return self.pick([name for name, own in self.columns(relation).items() if ty in own] or COLUMNS)

    def value(self, ty):
        if ty.startswith("time"):
            return self.pick(TIMES)
        return str(self.rng.randint(1, 4))

    def default(self, ty):
        sequence = self.relation("SEQUENCE")
        if self.has("SEQUENCE") and ty != "timestamp with time zone" and self.rng.random() < 0.4:
            return f"nextval('{sequence}') % 1"
        return self.value(ty)

    def query(self):
        left, right = (self.relation("TABLE", "TABLE", "VIEW") for _ in range(2))
        own, other, time = self.column(left), self.column(right), self.column(left, "time")
        name, when, inner = self.pick(COLUMNS), self.pick(TIMES), f"(SELECT max({other}) FROM {right} r)"
        return self.pick(
            [
                f"SELECT DISTINCT * FROM {left}",
                f"TABLE {left}",
                f"SELECT l.*, {other} AS other FROM {left} l LEFT JOIN {right} r ON l.{own} = r.{other}",
                f"SELECT {own} FROM {left} l WHERE EXISTS (SELECT 1 FROM {right} WHERE {other} > {own})",
                f"SELECT * FROM {left} l NATURAL {self.pick(['', 'LEFT', 'FULL'])} JOIN {right} r",
                f"SELECT count(*) AS {name} FROM {left} l NATURAL JOIN {right} r",
                f"SELECT {own} FROM {left} l JOIN {right} r ON true JOIN (SELECT 2 AS {own}) k USING ({own})",
                f"SELECT j.{own} FROM ({left} l CROSS JOIN {right} r) j",
                f"SELECT p3 FROM ({left} l CROSS JOIN {right} r) j(p1, p2, p3)",
                f"SELECT count(*) FROM (SELECT DISTINCT * FROM (SELECT {own}, {own} FROM {left}) k, {right}) k",
                f"SELECT count(*) FROM ({left} CROSS JOIN (SELECT) k) j NATURAL JOIN {left}",
                f"SELECT {inner} AS most FROM {left} GROUP BY {inner}",
                f"SELECT {when} BETWEEN {time}::date AND {time} AS within FROM {left}",
                f"SELECT p2, p1 FROM {left} l(p1, p2)",
                f"SELECT {own} % 2 AS {name}, count(*) FROM {left} GROUP BY {name}",
                f"SELECT public.{left}.{own}, count(*) FROM {left} GROUP BY {self.column(left)}",
                f"SELECT {own} FROM {left} UNION SELECT {other} FROM {right}",
                f"WITH {self.pick(RELATIONS)} AS (SELECT 7 AS {own}) SELECT {own} FROM {left}",
                f"WITH {left} AS (SELECT 7 AS {own}) SELECT {own} FROM public.{left}",
                f"SELECT {time} > {when} AS late, count(*) FROM {left} GROUP BY {time} > {when}",
                f"SELECT {time} FROM {left} UNION ALL SELECT {when}",
                f"SELECT {when} AS written, timestamptz {when} AS at, {when}::date AS day",
                f"SELECT '{left}'::regclass::text AS name",
            ]
        )

    def create_table(self):
        names = self.rng.sample(COLUMNS, self.rng.randint(2, 4))
        key = self.pick(["int", "int PRIMARY KEY", "int GENERATED BY DEFAULT AS IDENTITY"])
        types = [key, self.pick(["int", "timestamptz"]), f"int DEFAULT {self.default('int')}", "bigint"]
        return f"CREATE TABLE {self.free_name()} ({', '.join(map(' '.join, zip(names, types, strict=False)))})"

    def create_view(self):
        if self.rng.random() < 0.1:
            return f"CREATE OR REPLACE VIEW {self.relation('VIEW')} AS SELECT * FROM {self.relation('TABLE')}"
        return f"CREATE VIEW {self.free_name()} {self.pick(['', '', '(first)'])} AS {self.query()}"

    def create_sequence(self):
        return f"CREATE SEQUENCE {self.free_name()}"

    def check(self, table):
        own, time = self.column(table), self.column(table, "time")
        return self.pick(
            [f"{table}.{own} <> '4'", f"{time} <> {self.pick(TIMES)}", f"{own} < {self.column(table)} + 3"]
        )

    def alter_table(self):
        table, name = self.relation("TABLE"), self.pick(COLUMNS)
        column, how = self.column(table, ""), self.pick(["", "", "CASCADE"])
        key = f"{table}_pkey" if table.isalpha() else name
        change = self.pick(
            [
                f"ADD COLUMN {name} int DEFAULT {self.default('int')}",
                f"ADD COLUMN {name} timestamptz DEFAULT {self.pick(TIMES)}",
                f"RENAME COLUMN {column} TO {name}",
                f"RENAME TO {self.free_name()}",
                f"DROP COLUMN {column} {how}" if len(self.columns(table)) > 1 else f"ADD {name} int",
                f"ALTER {self.column(table)} TYPE {self.pick(['int', 'bigint'])}",
                f"ALTER {column} SET DEFAULT {self.default(self.columns(table).get(column, ''))}",
                f"ADD CONSTRAINT {name} CHECK ({self.check(table)})",
                f"DROP CONSTRAINT {self.pick([name, key])} {how}",
            ]
        )
        return f"ALTER TABLE {table} {change}"

    def drop(self):
        kind = self.pick(["TABLE", "VIEW", "VIEW", "SEQUENCE"])
        return f"DROP {kind} {self.relation(kind)} {self.pick(['', '', 'CASCADE'])}"

    def insert(self):
        table = self.relation("TABLE")
        # A failed insert may use up a number on one server only, so the first column is always given.
        types = enumerate(self.columns(table).values())
        values = ["DEFAULT" if place and self.rng.random() < 0.4 else self.value(ty) for place, ty in types]
        return f"INSERT INTO {table} VALUES ({', '.join(values)})"

    def settings(self):
        return f"SET TimeZone = '{self.pick(ZONES)}'; SET DateStyle = 'ISO, {self.pick(['MDY', 'DMY'])}'"

    def statement(self):
        if not self.has("TABLE"):
            return self.create_table()
        kinds = [self.create_sequence, self.create_table, self.create_view, self.alter_table, self.insert]
        weights = [1, 3 if self.has("TABLE") < 3 else 0, 10, 14, 10]
        return self.rng.choices([*kinds, self.drop, self.settings], [*weights, 4, 3])[0]()


@pytest.fixture(scope="module")
def clusters():
    with new_cluster() as source, new_cluster() as target:
        yield source, target


@pytest.fixture
def postgres(postgres_url):
    with psycopg.connect(postgres_url, autocommit=True) as db:
        db.execute("DROP DATABASE IF EXISTS definitions WITH (FORCE)")
        db.execute("CREATE DATABASE definitions")
    return Server(psycopg.conninfo.make_conninfo(postgres_url, dbname="definitions"), "UTC")


def empty(cluster):
    server = Server(cluster.urls[0], "UTC")
    wipe(server)
    return server


def restored(clusters, path):
    source, target = clusters
    source.command("backup", path)
    server = empty(target)
    target.command("restore", "--trust-dates", path)
    return server


def outcome(server, sql):
    """PostgreSQL looks for a statement's faults in another order, so only a dependency's code is compared."""
    answer = server.answer(sql)
    return answer if answer == "2B" else isinstance(answer, str)


def play(statements, ours, postgres, steps):
    for _ in range(steps):
        statements.schema = schema(postgres)
        sql = statements.statement()
        print(f"{sql};")
        assert outcome(ours, sql) == outcome(postgres, sql), sql
        assert contents(ours) == contents(postgres), sql


@pytest.mark.parametrize("seed", seeds(4))
def test_random_definitions_agree_before_and_after_a_restore(clusters, postgres, tmp_path, seed):
    statements, ours = Statements(seed), empty(clusters[0])
    play(statements, ours, postgres, STEPS)
    postgres.db.execute("SET TimeZone = 'UTC'; SET DateStyle = 'ISO, MDY'")
    ours = restored(clusters, tmp_path / "backup")
    assert contents(ours) == contents(postgres)
    # What we print for a view means the same to PostgreSQL.
    for name, (kind, _) in schema(postgres).items():
        if kind == "VIEW":
            [(printed,)] = ours.db.execute("SELECT pg_get_viewdef(%s::regclass)", [name])
            assert rows(postgres, printed) == rows(postgres, f"SELECT * FROM {name}"), printed
    # Checks, defaults and dependencies came along too.
    play(statements, ours, postgres, STEPS // 2)


def test_the_clock_is_read_once_for_a_literal_and_each_time_for_a_call(clusters, tmp_path):
    db = empty(clusters[0]).db
    db.execute("CREATE TABLE t (fixed timestamptz DEFAULT 'now', moving timestamptz DEFAULT 'now'::text::timestamptz)")
    db.execute("CREATE VIEW made AS SELECT timestamptz 'now' AS at, date 'today' - 'yesterday' AS days")
    [(made, _)] = db.execute("TABLE made")
    for session in (db, restored(clusters, tmp_path / "backup").db):
        assert session.execute("TABLE made").fetchall() == [(made, 1)]
        insert = "INSERT INTO t DEFAULT VALUES RETURNING fixed < %s, moving = now()"
        assert session.execute(insert, [made]).fetchall() == [(True, True)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT generate_series('01/02/2027', at, '20 days')",
        "SELECT date_bin('7 hours', at, '2027-01-02')",
        "SELECT at - '2027-01-02', greatest(at, '2028-01-02'), coalesce(NULL, '01/02/2027', at)",
        "SELECT at = ANY ('{2027-03-01}'), at IN ('2027-03-01', '01/02/2027'), ARRAY['2027-01-02']::timestamptz[]",
        "SELECT CASE at WHEN '2027-03-01' THEN '01/02/2027' ELSE at END, nullif(at, '2027-03-01')",
        "SELECT (at, 1) >= ('2027-03-01', 1), lag(at, 1, '2027-01-02') OVER ()",
        "SELECT '01/02/2027' AT TIME ZONE 'UTC'",
        "SELECT v.* FROM (VALUES (at), ('01/02/2027')) v",
        "SELECT '2027-03-01' IN (SELECT at)",
    ],
)
def test_a_time_is_fixed_wherever_it_stands(clusters, postgres, query):
    answers = []
    for server in (empty(clusters[0]), postgres):
        server.db.execute("SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'")
        server.db.execute(
            f"CREATE VIEW v AS SELECT q.* FROM (VALUES (timestamptz '2027-03-01')) t(at), LATERAL ({query}) q(a)"
        )
        server.db.execute("SET TimeZone = 'America/Lima'; SET DateStyle = 'ISO, MDY'")
        answers.append(rows(server, "TABLE v"))
    assert answers[0] == answers[1]


def test_rows_that_once_passed_a_check_are_restored(clusters, tmp_path):
    db = empty(clusters[0]).db
    db.execute("SET TimeZone = 'Asia/Tokyo'")
    db.execute("CREATE TABLE t (at timestamptz CHECK (at >= now()), noon timestamptz CHECK (noon::time = '12:00'))")
    # Enough rows for a bulk load.
    db.execute("INSERT INTO t SELECT now(), NULL FROM generate_series(1, 120000)")
    db.execute("INSERT INTO t VALUES (NULL, '2027-01-01 12:00')")
    db = restored(clusters, tmp_path / "backup").db
    assert db.execute("SELECT count(at), count(noon) FROM t").fetchall() == [(120_000, 1)]
    with pytest.raises(psycopg.errors.CheckViolation), db.cursor().copy("COPY t (at) FROM STDIN") as copy:
        copy.write_row(["2000-01-01"])


def test_only_a_superuser_may_skip_checks(clusters):
    db = empty(clusters[0]).db
    db.execute("CREATE TABLE t (n int CHECK (n > 0)); CREATE USER loader PASSWORD 'x'; GRANT INSERT ON t TO loader")
    with psycopg.connect(clusters[0].urls[0], user="loader", password="x", autocommit=True) as loader:
        loader.execute("SET leasegrid.restoring = on")
        with pytest.raises(psycopg.errors.InsufficientPrivilege), loader.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write_row([0])


def test_odd_schemas_are_restored(clusters, tmp_path):
    ours = empty(clusters[0])
    ours.db.execute(
        """CREATE TABLE z (id int GENERATED ALWAYS AS IDENTITY, codes bpchar[], "system_user" text DEFAULT 'it''s \\');
        CREATE TABLE a (borrowed int DEFAULT nextval('z_id_seq'), both_ bool DEFAULT (true AND NOT false));
        ALTER TABLE z RENAME TO y;
        ALTER TABLE y ALTER id TYPE bigint;
        CREATE SEQUENCE z OWNED BY y.id;
        CREATE SEQUENCE y_id_seq;
        CREATE TABLE nothing ();
        CREATE VIEW blank AS SELECT FROM y;
        CREATE VIEW first AS SELECT '' AS name;
        CREATE VIEW second AS TABLE first;
        CREATE OR REPLACE VIEW first AS SELECT 'second'::regclass::text AS name;
        INSERT INTO nothing DEFAULT VALUES;
        CREATE TABLE loose AS SELECT c::bpchar, ARRAY[c::bpchar] AS cs, pg_typeof(c)
            FROM unnest('{"a ", NULL}'::text[]) c;
        INSERT INTO y (codes) VALUES ('{long, longer}')"""
    )
    script = "SELECT leasegrid_definitions()::jsonb - 'roles'"
    copy = restored(clusters, tmp_path / "backup")
    assert contents(copy) == contents(ours)
    assert copy.db.execute(script).fetchall() == ours.db.execute(script).fetchall()
    assert copy.db.execute("INSERT INTO a DEFAULT VALUES RETURNING *").fetchall() == [(2, True)]


# Each runs in turn on both servers, and must succeed or fail alike.
CORNERS = """
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int CONSTRAINT positive UNIQUE, s text DEFAULT '5')
CREATE TABLE own (id int CONSTRAINT own PRIMARY KEY)
CREATE TABLE other (id int NULL GENERATED ALWAYS AS IDENTITY)
CREATE TABLE other (id int, copy int DEFAULT id)
CREATE TABLE other (id int DEFAULT nextval('nowhere'))
ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0)
ALTER TABLE t ALTER id ADD GENERATED ALWAYS AS IDENTITY
ALTER TABLE t ALTER id TYPE text
ALTER TABLE t ALTER s TYPE int USING s::int
ALTER TABLE t ADD CHECK (late > 0), ADD COLUMN late int
ALTER TABLE t ADD COLUMN brief int, DROP COLUMN brief
ALTER TABLE pg_class ADD COLUMN n int
ALTER SEQUENCE t_id_seq OWNED BY NONE
DROP SEQUENCE t_id_seq CASCADE
CREATE SEQUENCE down AS smallint INCREMENT -1 MAXVALUE 32767
ALTER SEQUENCE down AS int
CREATE VIEW v AS SELECT n * 1.5 AS price FROM t
CREATE OR REPLACE VIEW v AS SELECT n * 1.25 AS price FROM t
CREATE OR REPLACE VIEW t AS SELECT 1
DROP TABLE IF EXISTS nowhere.t
DROP TABLE nowhere.t
"""


def test_corners_of_ddl_agree(clusters, postgres):
    def state(server, sql):
        return server.db.pgconn.exec_(sql.encode()).error_field(psycopg.pq.DiagnosticField.SQLSTATE)

    ours = empty(clusters[0])
    for sql in CORNERS.strip().splitlines():
        assert state(ours, sql) == state(postgres, sql), sql
