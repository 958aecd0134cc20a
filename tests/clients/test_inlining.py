"""A generated function answers the same whether it is inlined or called, and a folded trigger likewise. One more
statement in its body keeps it from either."""

import random

import pytest
from test_foreign_keys import answer
from twins import connect, new_database

SCHEMA = """CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE SEQUENCE drawn; SET app.n = 1;
    INSERT INTO t VALUES (1, 0, 3), (2, 7, 0), (3, NULL, 2), (4, 25, NULL), (5, 71, 12), (6, 7, 7);
    CREATE FUNCTION half(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n / 2';
    CREATE FUNCTION total() RETURNS int STABLE LANGUAGE sql AS 'SELECT sum(a)::int FROM t'"""
SETTING = "current_setting('app.n')::int"
ARGUMENTS = ["a", "a", "b", "b", "id", "0", "2", "NULL::int", "a / 10", "14 / a", "a + b", SETTING]
STATEMENTS = [
    "SELECT id, {call} FROM t",
    "SELECT id, {call} FROM t WHERE a = 7",
    "SELECT {call} FROM t WHERE id > 9",
    "SELECT id, v FROM t, LATERAL {call} v",
    "SELECT id, CASE WHEN a > 0 THEN {call} END FROM t",
    # A draw or a setting is refused in these, or would show the order of their rows.
    "SELECT id FROM t WHERE {call} > 1",
    "SELECT id, (SELECT {call}) FROM t",
    "SELECT sum({call}) FROM t",
    "SELECT {call}, count(*) FROM t GROUP BY 1",
    "SELECT a, b, a / 10, a + b, {call} FROM t GROUP BY GROUPING SETS ((id, a, b), (a / 10), (a + b))",
    "UPDATE t SET a = {call} RETURNING *",
]
REFUSED = b"0A"


def value(rng, names, depth, leaves):
    if depth == 0:
        return rng.choice([*names, *names, "1", "10", *leaves])
    one, two, three = (value(rng, names, rng.randrange(depth), leaves) for _ in range(3))
    return rng.choice(
        [
            f"({one} {rng.choice('++-/')} {two})",
            f"({one} / 10)",
            f"coalesce({one}, {two})",
            f"(CASE WHEN {one} > 5 THEN {two} ELSE {three} END)",
            f"half({one})",
        ]
    )


def outcome(db, sql):
    """What it answers, and all that it has changed."""
    db.execute("SELECT setval('drawn', 1); BEGIN")
    rows = answer(db, sql, in_full=False)
    left = answer(db, "SELECT *, currval('drawn'), current_setting('app.n') FROM t", in_full=False)
    db.execute("ROLLBACK")
    return rows if rows == REFUSED else (rows, left)


@pytest.mark.parametrize("seed", range(2))
def test_functions_answer_alike_inlined_and_called(seed, url):
    rng, compared, only_inlined = random.Random(seed), 0, 0
    with new_database(url) as own, connect(own) as db:
        db.execute(SCHEMA)
        for _ in range(40):
            effect = rng.choice([None, None, "total()", "nextval('drawn')::int", "set_config('app.n', '8', true)::int"])
            acts = effect not in (None, "total()")
            test, first, second = (value(rng, ["x", "y"], rng.randrange(3), [effect] if effect else []) for _ in "abc")
            body = rng.choice([f"RETURN {first};", f"IF {test} > 5 THEN RETURN {first}; END IF; RETURN {second};"])
            traits = rng.choice(["", "STRICT"]) + rng.choice([""] if acts else ["", " STABLE"])
            for name, padding in ("f", ""), ("g", "PERFORM 1;"):
                db.execute(
                    f"""CREATE OR REPLACE FUNCTION {name}(x int, y int) RETURNS int {traits} LANGUAGE plpgsql
                    AS $$ BEGIN {padding} {body} END $$"""
                )
            for statement in rng.sample(STATEMENTS[:5] if acts else STATEMENTS, 5):
                given = f"({rng.choice(ARGUMENTS)}, {rng.choice(ARGUMENTS)})"
                inlined, called = (outcome(db, statement.format(call=name + given)) for name in "fg")
                if called != REFUSED:
                    assert inlined == called, f"{statement.format(call='f' + given)} with {traits} {body}"
                    compared += 1
            joined = "SELECT FROM t LEFT JOIN t u ON {}(t.a, u.b) IS NULL WHERE false"
            only_inlined += [outcome(db, joined.format(name)) == REFUSED for name in "fg"] == [False, True]
    assert compared > 150 and only_inlined > 20


def test_triggers_write_alike_folded_and_called(url):
    rng = random.Random(0)
    with new_database(url) as own, connect(own) as db:
        db.execute(SCHEMA)
        for _ in range(25):
            names = ["NEW.a", "NEW.b", "OLD.a", "OLD.b"]
            values = (value(rng, names, rng.randrange(3), []).replace("half", "abs") for _ in range(rng.randint(1, 2)))
            body = " ".join(f"NEW.{rng.choice('ab')} := {own};" for own in values)
            when, outcomes = rng.choice(["", "WHEN (OLD.a > 5)", "WHEN (NEW.b IS NULL)"]), []
            changes = [
                f"UPDATE t SET {rng.choice('ab')} = {rng.choice(ARGUMENTS)} {rng.choice(['', 'WHERE id = 1'])}"
                for _ in range(4)
            ]
            for padding in "", "PERFORM 1;":
                db.execute(
                    f"""CREATE OR REPLACE FUNCTION set_it() RETURNS trigger LANGUAGE plpgsql
                    AS $$ BEGIN {padding} {body} RETURN NEW; END $$;
                    CREATE OR REPLACE TRIGGER set_it BEFORE UPDATE ON t FOR EACH ROW {when} EXECUTE FUNCTION set_it()"""
                )
                outcomes.append({change: outcome(db, change) for change in changes})
            assert outcomes[0] == outcomes[1], f"{when} {body}"
