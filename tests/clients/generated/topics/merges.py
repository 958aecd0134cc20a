"""`MERGE`, and writes in `WITH`. No two parts of a statement write one row, since either might then win."""

from ..scenario import Scenario, Statement

TABLES = """
    CREATE TABLE me_stock (id int PRIMARY KEY, kind int, n int DEFAULT 3 CHECK (n < 500));
    CREATE TABLE me_news (id int PRIMARY KEY, kind int, n int); CREATE TABLE me_log (id int, n int);
    INSERT INTO me_stock SELECT g, nullif(g % 7, 6), g % 11 FROM generate_series(1, 120) g;
    INSERT INTO me_news SELECT g * 3, g % 5, nullif(g % 9, 8) FROM generate_series(1, 60) g
"""


def statement(rng):
    def pick(*choices):
        return rng.choice(choices)

    def where(of):
        id = rng.randrange(1, 150)
        return f"{of}." + pick(f"id = {id}", f"id < {id}", f"kind = {id % 6}", f"n > {id % 9}", "id % 2 = 0")

    def clauses(when, sides, *actions):
        tests = [f" AND {where(pick(*sides))}" for _ in range(rng.randrange(3))] + [""] * rng.randrange(2)
        return [f"WHEN {when}{test} THEN {pick(*actions, *actions, 'DO NOTHING')}" for test in tests]

    value = pick("t.n + s.n", "DEFAULT", "s.kind", "(SELECT count(*) FROM me_stock o WHERE o.kind = s.kind)")
    matched = clauses("MATCHED", "st", f"UPDATE SET n = {value}", "UPDATE SET id = -t.id, kind = s.n", "DELETE")
    unmatched = clauses("NOT MATCHED", "s", "INSERT VALUES (s.id, s.kind, s.n)", "INSERT (id) VALUES (s.id + 1000)")
    source = pick(
        "me_news s",
        f"(SELECT * FROM me_news x WHERE {where('x')}) s",
        f"(VALUES ({rng.randrange(150)}, 1, 2)) s (id, kind, n)",
        "(SELECT id + 7 AS id, kind, n FROM me_stock) s",
    )
    on = "t.id = s.id" + pick("", "", f" AND {where('t')}")
    whens = " ".join(pick(matched + unmatched, unmatched + matched)) or "WHEN MATCHED THEN DELETE"
    write = pick(
        f"UPDATE me_stock t SET n = n + 1, kind = 2 WHERE {where('t')}",
        f"DELETE FROM me_stock t WHERE {where('t')}",
        f"INSERT INTO me_stock SELECT * FROM me_news s WHERE {where('s')} ON CONFLICT (id) DO UPDATE SET n = 0",
    )
    rest = pick(
        "SELECT * FROM w",
        "SELECT count(*), sum(n) FROM me_stock",
        f"SELECT * FROM me_stock t WHERE {where('t')}",
        "SELECT * FROM w LEFT JOIN me_stock t USING (id)",
        "INSERT INTO me_log SELECT id, n FROM w",
        "INSERT INTO me_stock SELECT id + 1000, kind, n FROM w WHERE id + 1000 NOT IN (SELECT id FROM w) RETURNING *",
        "UPDATE me_stock t SET n = (SELECT count(*) FROM w) WHERE kind = 2 AND id NOT IN (SELECT id FROM w)",
        ", x AS (DELETE FROM me_news s USING w WHERE s.id = w.id RETURNING s.n) SELECT count(*) FROM x, me_news",
    )
    return pick(f"MERGE INTO me_stock t USING {source} ON {on} {whens}", f"WITH w AS ({write} RETURNING *) {rest}")


def scenario(rng):
    unsaved = "", "", "UPDATE me_stock SET kind = 2 WHERE id % 5 = 0", "DELETE FROM me_stock WHERE id % 4 = 0"
    return Scenario(
        "TABLE me_stock, me_news, me_log",
        TABLES,
        tuple(Statement(statement(rng), unsaved=rng.choice(unsaved)) for _ in range(30)),
        indexes=tuple(f"CREATE INDEX ON me_stock ({index})" for index in ("kind", "n") if rng.random() < 0.5),
        contents=("TABLE me_stock", "TABLE me_news", "TABLE me_log"),
        topic="merges",
    )
