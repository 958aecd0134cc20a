"""Every route to a function obeys the latest rights, as in PostgreSQL. Role and settings come back."""

import itertools

import pytest
from twins import answers, as_role, assert_alike, connect, new_database

FUNCTIONS = {
    "inlined": "LANGUAGE sql AS $$ SELECT '{}' $$",
    "called": "LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; RETURN '{}' || current_user; END $$",
    "definer": "SECURITY DEFINER LANGUAGE sql AS $$ SELECT '{}' || v FROM public.private $$",
}
REVOKE = "REVOKE EXECUTE ON FUNCTION f FROM PUBLIC"
CHANGES = {
    "revoked": [REVOKE],
    "dropped": [REVOKE, "DROP FUNCTION f"],
    "replaced": ["CREATE OR REPLACE {new}", "ALTER FUNCTION f OWNER TO bob"],
    "made again": ["DROP FUNCTION f", "CREATE {new}"],
}
CASES = [
    ("inlined", "revoked"),
    ("called", "made again"),
    *(("definer", own) for own in ("revoked", "dropped", "replaced")),
]
# PostgreSQL hears of a change only when it next locks a table. Leasegrid must need no such step.
LISTEN = "ann> SELECT FROM pg_am LIMIT 0"
AGAIN = "/* again */"
OWN = "CREATE TEMP TABLE own AS SELECT 1 AS a"
# The last statement of each shows what the function gave.
ROUTES = [
    ["SELECT f()"],
    ["SELECT * FROM f()"],
    ["EXECUTE prepared"],
    ["EXECUTE echo(f())"],
    ["SELECT outer_sql()"],
    ["SELECT outer_block()"],
    ["DO $$ BEGIN RAISE division_by_zero USING MESSAGE = f(); END $$"],
    ["DO $$ DECLARE v text := f(); BEGIN INSERT INTO log VALUES (v); END $$", "TABLE log"],
    ["DO $$ BEGIN EXECUTE 'INSERT INTO log SELECT $1' USING f(); END $$", "TABLE log"],
    ["CALL save(f())", "TABLE log"],
    ["DECLARE c CURSOR FOR SELECT f()", "FETCH c"],
    ["MERGE INTO log USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT VALUES (f())", "TABLE log"],
    ["CREATE TEMP TABLE own AS SELECT f()", "TABLE own"],
    ["CREATE TEMP TABLE own (a int, b text DEFAULT f())", "INSERT INTO own VALUES (1) RETURNING *"],
    ["CREATE TEMP TABLE own (a int, b text DEFAULT f())", "INSERT INTO own VALUES (1, 'given') RETURNING *"],
    [
        "CREATE TEMP TABLE own (b text DEFAULT f()); INSERT INTO own VALUES ('')",
        "UPDATE own SET b = DEFAULT",
        "TABLE own",
    ],
    [OWN, "ALTER TABLE own ADD b text DEFAULT f()", "TABLE own"],
    [OWN, "ALTER TABLE own ALTER a TYPE text USING f()", "TABLE own"],
]
SETUP = """CREATE TABLE private AS SELECT 'hidden' AS v ¦ CREATE TABLE log (v text) ¦ GRANT ALL ON log TO ann
    ¦ GRANT SELECT ON private TO bob ¦ CREATE {old}
    ¦ CREATE FUNCTION outer_sql() RETURNS text LANGUAGE sql AS 'SELECT f()'
    ¦ CREATE FUNCTION outer_block() RETURNS text LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN f(); END'
    ¦ CREATE PROCEDURE save(v text) LANGUAGE sql AS 'INSERT INTO log VALUES (v)'
    ¦ ann> PREPARE prepared AS SELECT f() ¦ ann> PREPARE echo(text) AS SELECT $1 ¦ ann> EXECUTE prepared"""


def steps(kind, change):
    """Each route is in turn the first to meet the change, and then runs again in a new block."""
    old, new = (f"FUNCTION f() RETURNS text {FUNCTIONS[kind].format(word)}" for word in ("old", "new"))
    yield " ".join(SETUP.format(old=old).split())
    for route in ROUTES:
        yield from ("ann> BEGIN ISOLATION LEVEL REPEATABLE READ", "ann> TABLE log")
        yield "; ".join(CHANGES[change]).format(new=new)
        yield LISTEN
        yield from (f"ann> {sql}" for sql in route)
        yield "ann> ROLLBACK"
        yield from ("ann> BEGIN", *(f"ann> {sql} {AGAIN}" for sql in route), "ann> ROLLBACK")
        yield f"DROP FUNCTION IF EXISTS f; CREATE {old}"


@pytest.mark.parametrize(("kind", "change"), CASES)
def test_routes_obey_a_change(kind, change, url, postgres_url):
    script = " ¦ ".join(steps(kind, change))
    with new_database(url) as ours, new_database(postgres_url) as theirs:
        expected = [step for step in answers(theirs, script) if step[0] != LISTEN]
        got = answers(ours, script.replace(f" ¦ {LISTEN}", ""))
    # A snapshot cannot take a new body, since its tables and views are the old ones. So its block fails.
    retried = [] if change == "revoked" else [b"40001", b"25P02"]
    pairs = zip(got, expected, strict=True)
    differences = [
        f"{sql}: {own}, not {other}"
        for (sql, own), (_, other) in pairs
        if own != other and not (own in retried and sql.startswith("ann> ") and AGAIN not in sql)
    ]
    assert not differences, "\n".join(differences)


OWNERS = """GRANT CREATE ON SCHEMA public TO ann ¦ CREATE TABLE parent (id int PRIMARY KEY) ¦ GRANT ALL ON parent TO ann
    ¦ INSERT INTO parent VALUES (1), (2), (3) ¦ ann> CREATE SEQUENCE s START 3 ¦ ann> CREATE TABLE seen (who text)
    ¦ ann> CREATE FUNCTION note() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.seen VALUES (current_user); RETURN true; END $$
    ¦ ann> CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM note(); RETURN coalesce(NEW, OLD); END'
    ¦ ann> CREATE TABLE child (id int DEFAULT nextval('s') REFERENCES parent ON DELETE {action} ON UPDATE {action})
    ¦ ann> INSERT INTO child VALUES (1)
    ¦ ann> CREATE TRIGGER t {when} UPDATE OR DELETE ON child FOR EACH {each} WHEN (current_user = 'ann' AND {condition})
        EXECUTE FUNCTION pass()
    ¦ GRANT ALL ON parent TO bob ¦ bob> DELETE FROM parent WHERE id = 1 ¦ TABLE child ¦ TABLE seen
    ¦ bob> SELECT current_user::text"""


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "SET DEFAULT"])
@pytest.mark.parametrize(("when", "each"), list(itertools.product(["BEFORE", "AFTER"], ["ROW", "STATEMENT"])))
def test_an_action_runs_as_its_tables_owner(action, when, each, url, postgres_url):
    script = OWNERS.format(action=action, when=when, each=each, condition="note()" if when == "BEFORE" else "true")
    assert_alike(" ".join(script.split()), url, postgres_url)


def test_role_and_settings_come_back(url, postgres_url):
    changes = ["SET ROLE bob", "SET LOCAL ROLE bob", "PERFORM set_config('role', 'bob', false)", "SET search_path = x"]
    script = ["GRANT bob TO ann", "CREATE TABLE t (n int)", "GRANT ALL ON t TO ann, bob"]
    errors = ["serialization_failure", "deadlock_detected"]
    for change, error, first in itertools.product(changes, errors, ["NULL", "INSERT INTO public.t VALUES (1)"]):
        script += [f"ann> DO $$ BEGIN {first}; {change}; RAISE {error}; END $$"]
        script += ["ann> SELECT current_user::text, current_setting('role'), current_setting('search_path')"]
    assert_alike(" ¦ ".join(script), url, postgres_url)


HIDING = [
    "docs JOIN members USING (team) WHERE who = current_user",
    "docs WHERE team IN (SELECT team FROM members WHERE who = 'ann')",
    "docs LEFT JOIN members m ON m.team = docs.team AND who = 'bob' WHERE m.team IS NULL",
]
PRYING = [
    "SELECT count(*) FROM own WHERE v::int > 5",
    "SELECT count(*) FROM own JOIN numbers ON n = v::int",
    "SELECT count(*) FROM numbers WHERE n IN (SELECT v::int FROM own)",
    "SELECT * FROM own ORDER BY v::int DESC LIMIT 3",
    "SELECT team, max(v::int) FROM own GROUP BY team",
    "SELECT * FROM own WHERE v > 'h' AND v::int > 0 LIMIT 1",
]


def test_no_error_shows_a_row_that_a_join_hides(url):
    """A cast of any hidden row would fail."""
    with new_database(url) as twin, connect(twin) as db, connect(as_role(twin, "ann")) as ann:
        db.execute("""CREATE TABLE numbers AS SELECT generate_series(1, 20000) AS n; GRANT SELECT ON numbers TO ann;
            CREATE TABLE members (team int PRIMARY KEY, who text);
            INSERT INTO members SELECT n - 1, (ARRAY['bob', 'ann'])[n % 2 + 1] FROM numbers WHERE n <= 100;
            CREATE TABLE docs (id int PRIMARY KEY, team int, v text); CREATE INDEX ON docs (v);
            INSERT INTO docs SELECT n, n % 100, repeat('hidden', n % 2) || n FROM numbers""")
        for rows in HIDING:
            db.execute(f"CREATE OR REPLACE VIEW own AS SELECT docs.* FROM {rows}; GRANT SELECT ON own TO ann")
            for workers, query in itertools.product([0, 3], PRYING):
                ann.execute(f"SET leasegrid.workers = {workers}")
                assert "hidden" not in str(ann.execute(query).fetchall())


def test_a_dropped_role_hears_no_notification(url):
    with connect(url) as db, connect(url) as other:
        db.execute("CREATE USER gone PASSWORD 'gone'")
        with connect(as_role(url, "gone")) as gone:
            gone.execute("LISTEN news")
            other.execute("LISTEN news")
            db.execute("DROP USER gone")
            db.execute("NOTIFY news")
            assert list(other.notifies(stop_after=1, timeout=60))
            assert not list(gone.notifies(timeout=0.5))
