"""Few large groups, so that leaping from one to the next wins its trial. Some have only NULLs."""

from ..scenario import Scenario, Statement

STATEMENTS = 40

TABLES = """
    CREATE TABLE gr_job (a int, b int, c int, id int, v int, done bool, PRIMARY KEY (a, b, c, id));
    INSERT INTO gr_job SELECT g % 3, g / 3 % 3, g / 9 % 3, g, CASE WHEN g % 3 <> 1 AND g / 3 % 3 <> 2 THEN g % 17 END,
        CASE WHEN g / 3 % 3 <> 0 THEN g % 5 = 0 END FROM generate_series(0, 5399) g WHERE g % 9 <> 2
"""
INDEXES = ["a, v", "b, v", "b, v DESC", "a, b, v", "b, done", "done, v", "c, b, id"]


def statement(rng):
    def pick(*choices):
        return rng.choice(choices)

    tests = [f"{column} {pick(*['IN (0, 2)', 'IN (0, 1)'] * 3, '= 1', '> 0')}" for column in "abc"]
    where = " AND ".join(pick(tests, tests, rng.sample(tests, 1), ["true"], ["true"]))
    rows, way = f"FROM gr_job WHERE {where}", pick("", " DESC")
    group = pick("a", "b", "b", "b", "a, b", "done")
    first = f"ORDER BY {group}{way}"
    limit = pick("", "LIMIT 2", "LIMIT 10", "LIMIT 10")
    extremes = ", ".join(rng.sample(["min(v)", "max(v)", "max(v)", "max(id)", "bool_or(done)"], pick(1, 1, 2)))
    order = pick("id", "id DESC", "v, id")
    ranked = f"SELECT *, {pick('row_number', 'rank')}() OVER (PARTITION BY {group} ORDER BY {order}) n {rows}"
    return Statement(
        pick(
            f"SELECT {group}, {extremes} {rows} GROUP BY {group} {first} {limit}",
            f"SELECT {group} {rows} GROUP BY {group} HAVING max(v) IS NULL",
            f"SELECT DISTINCT {group} {rows} {first} {limit}",
            f"SELECT DISTINCT ON ({group}) id {rows} {first}, {order} {limit}",
            *[f"SELECT id, n FROM ({ranked}) s WHERE n <= 3 {first}, n {limit}"] * 2,
        )
    )


def scenario(rng):
    return Scenario(
        "TABLE gr_job",
        TABLES,
        tuple(statement(rng) for _ in range(STATEMENTS)),
        indexes=tuple(f"CREATE INDEX ON gr_job ({keys})" for keys in rng.sample(INDEXES, 3)),
        topic="groups",
    )
