"""A subquery in a branch fails just where it does in PostgreSQL, and keeps the order of the rows under it."""

from dataclasses import replace

from ..scenario import Scenario, Statement

STATEMENTS = 50

TABLES = """
    DROP TABLE IF EXISTS br_t, br_u;
    CREATE TABLE br_t (id int PRIMARY KEY, n int, v int);
    CREATE TABLE br_u (id int PRIMARY KEY, t int, s text);
    INSERT INTO br_t SELECT g, g % 4, nullif(g % 5, 0) FROM generate_series(1, {rows}) g;
    INSERT INTO br_u SELECT g, g / 2, CASE WHEN g / 2 % 4 = 0 THEN 'x' ELSE g::text END FROM generate_series(1, 60) g;
"""
# All are false where n is 0, and only there do the correlated subqueries fail.
SAFE = [
    "t.n <> 0",
    "t.n = 1",
    "t.n > 1 AND t.v > 1",
    "t.n > 0 AND random() < 2",
    "t.n + floor(random())::int = 2",
    "t.id < 0",
    "t.n > 0 AND current_setting('br.flag') = 'y'",
    "t.n IN (SELECT id FROM br_u WHERE id < 3)",
]
RISKY = ["t.n < 2", "t.v > 2", "t.v IS NULL", "t.id = 8", "t.id + floor(random())::int < 0"]
NUMBERS = [
    "(SELECT 12 / t.n)",
    "(SELECT sum(u.s::int)::int FROM br_u u WHERE u.t = t.id)",
    "(SELECT u.s::int FROM br_u u WHERE u.id = 2 * t.id)",
    "(SELECT u.t FROM br_u u WHERE u.id = 12 / t.n)",
    "(SELECT u.t FROM br_u u WHERE u.id = t.id)",
    "(SELECT u.id FROM br_u u WHERE u.t = t.n + 29)",
    "(SELECT count(*)::int FROM br_u u WHERE u.t = t.v)",
    "(SELECT u.id / t.n FROM br_u u WHERE u.id > t.v ORDER BY u.id LIMIT 1)",
    "(SELECT max(id) + 1 FROM br_u)",
    "(SELECT s::int FROM br_u WHERE id = 2 FOR SHARE)",
    "(SELECT 12 / t.n + floor(random())::int)",
    "cardinality(ARRAY(SELECT u.s::int FROM br_u u WHERE u.t = t.id))",
    "(WITH RECURSIVE c (k) AS (SELECT 12 / t.n UNION SELECT k / 2 FROM c) SELECT count(*)::int FROM c)",
    "(WITH RECURSIVE c (k) AS (SELECT 9 UNION SELECT k / 2 FROM c) SELECT max(k) FROM c WHERE k = t.id)",
]
FAILING = [
    "(SELECT max(s::int) FROM br_u)",
    "(SELECT id FROM br_u)",
    "(SELECT s::int FROM br_u WHERE id = 1 FOR UPDATE)",
    "(SELECT id FROM br_u FOR SHARE)",
    "(SELECT max(s::int + floor(random())::int) FROM br_u)",
    "(t.id IN (SELECT s::int FROM br_u))::int",
]
TESTS = [
    "EXISTS (SELECT FROM br_u u WHERE u.t = t.id)",
    "EXISTS (SELECT FROM br_u u WHERE u.id = 70 / t.n)",
    "12 / t.n IN (SELECT nullif(t, 4) FROM br_u)",
    "t.v NOT IN (SELECT u.id / t.n FROM br_u u WHERE u.id < 4)",
    "12 / t.n > ALL (SELECT id FROM br_u WHERE id < 5)",
]


class Statements:
    def __init__(self, rng):
        self.pick, self.chance = rng.choice, lambda share: rng.random() < share

    def subquery(self, depth):
        if depth and self.chance(0.3):
            return self.pick(["{}", "(SELECT {})", "(SELECT {} FROM br_u WHERE id = 5)"]).format(self.number(depth - 1))
        return self.pick(NUMBERS) if self.chance(0.7) else f"({self.pick(TESTS)})::int"

    def number(self, depth=1):
        when, one, other = self.pick(RISKY if self.chance(0.1) else SAFE), self.subquery(depth), self.subquery(depth)
        never = self.pick(
            ["t.id < 0", "t.id + floor(random())::int < 0", "t.id = 3" if self.chance(0.2) else "t.n > 9"]
        )
        return self.pick(
            [
                f"CASE WHEN {when} THEN {one} END",
                f"CASE WHEN NOT ({when}) THEN -1 WHEN {one} > 3 THEN {other} ELSE 0 END",
                f"CASE t.n WHEN 0 THEN 0 WHEN 1 THEN {one} ELSE {other} END",
                f"CASE t.n + floor(random())::int WHEN 0 THEN 0 ELSE {one} END",
                f"CASE WHEN {never} THEN {self.pick(FAILING)} WHEN {when} THEN {one} END",
                f"coalesce(nullif(t.n = 0, false)::int, {one}, {other}, t.id, {self.pick(FAILING)})",
                f"({when} AND {one} > 3)::int",
                f"(t.n = 0 OR {one} > 3 OR {other} IS NULL)::int",
            ]
        )

    def statement(self):
        x, y = self.number(), self.number(0)
        rows = self.pick(["true", "true", "t.id = 4", "t.id = 5", "t.id BETWEEN 3 AND 22", "t.id = -1"])
        return self.pick(
            [
                f"SELECT t.id, {x}, {y} FROM br_t t WHERE {rows}",
                f"SELECT t.id, {x} FROM br_t t WHERE {rows} FOR UPDATE",
                f"SELECT t.id, generate_series(1, 2), {x} FROM br_t t WHERE {rows}",
                f"SELECT t.id FROM br_t t WHERE {x} > 0",
                f"SELECT t.id FROM br_t t WHERE t.n = 0 OR {self.subquery(1)} > 2",
                f"SELECT * FROM (SELECT t.id, {x} AS x FROM br_t t) s JOIN br_u u ON u.id = s.x",
                f"SELECT t.id, w.id FROM br_t t JOIN br_u w ON w.id = {x}",
                f"SELECT t.id, w.id FROM br_u w, br_t t, br_t z WHERE z.id = w.t AND w.id BETWEEN {y} AND {x}",
                f"SELECT t.id, w.id FROM br_t t, br_u w WHERE w.id < 3 AND {x} > 1 OR w.id = 9 AND t.n = 1",
                f"SELECT t.id FROM br_t t WHERE EXISTS (SELECT FROM br_u w WHERE w.id = {x})",
                f"SELECT t.id, w.id FROM br_t t LEFT JOIN br_u w ON w.id = {x}",
                f"SELECT t.id, l.x FROM br_t t LEFT JOIN LATERAL (SELECT {x} AS x FROM br_u LIMIT 1) l ON true",
                f"SELECT sum({x}), count({self.subquery(0)}) FILTER (WHERE {self.pick(SAFE)}) FROM br_t t WHERE {rows}",
                f"SELECT {x}, count(*) FROM br_t t WHERE {rows} GROUP BY 1",
                f"SELECT t.id, {x} FROM br_t t GROUP BY t.id HAVING {y} > 0",
                f"SELECT CASE WHEN t.n = 1 THEN sum({x}) OVER (ORDER BY t.id) END FROM br_t t WHERE {rows}",
                f"SELECT t.id FROM br_t t UNION ALL SELECT {x} FROM br_t t WHERE {rows}",
                f"UPDATE br_t t SET v = {x} WHERE {rows}",
                f"UPDATE br_t t SET v = 7 WHERE {x} > 0 RETURNING t.id, {y}",
                f"DELETE FROM br_t t WHERE {x} > 0",
                f"INSERT INTO br_t SELECT -t.id, {x}, {y} FROM br_t t WHERE {rows}",
            ]
        )


ORDERED = [
    "(SELECT * FROM br_t ORDER BY id * 7 % 101) t",
    "(SELECT * FROM br_t ORDER BY n DESC, id LIMIT 40) t",
    "(SELECT id, id % 4 AS n, 2 AS v FROM unnest(ARRAY[9, 3, 27, 1, 8, 14, 2, 30, 5, 3]) id) t",
    "(SELECT id, id % 4 AS n, 2 AS v FROM generate_series(30, 1, -1) id) t",
    "(VALUES (9, 1, 1), (2, 2, NULL), (70, 2, 3), (5, 1, 4)) t (id, n, v)",
    "(WITH m AS MATERIALIZED (SELECT * FROM br_t ORDER BY -id) SELECT * FROM m) t",
    "(WITH RECURSIVE c (k) AS (SELECT 40 UNION SELECT k * 3 % 41 FROM c) SELECT k, k % 4, 1 FROM c) t (id, n, v)",
    "(SELECT 9, 1, 1 UNION ALL SELECT 2, 2, 2 UNION ALL SELECT 5, 1, 3) t (id, n, v)",
]
HARMLESS = [
    "(SELECT u.s FROM br_u u WHERE u.id = t.id)",
    "(SELECT max(u.id) FROM br_u u WHERE u.t = t.id)",
    "(SELECT count(*) FROM br_u u WHERE u.t = t.n)",
    "(SELECT max(s) FROM br_u)",
    "(SELECT max(repeat(s, 200) || floor(random())::int) FROM br_u)",
    "EXISTS (SELECT FROM br_u u WHERE u.t = t.id)",
    "t.id IN (SELECT t * 2 FROM br_u)",
    "CASE WHEN t.n > 0 THEN (SELECT u.s FROM br_u u WHERE u.id = t.id) END",
]
IN_ORDER = [
    "SELECT t.id, {x} FROM {rows}",
    "SELECT t.id, {x}, (SELECT min(id) FROM br_u u WHERE u.t = t.v) FROM {rows} LIMIT 3",
    "SELECT ARRAY(SELECT t.id || ':' || ({x}) FROM {rows})",
    "SELECT string_agg(t.id || ':' || ({x}), ',') FROM {rows}",
    "SELECT t.id, row_number() OVER (), {x} FROM {rows}",
    "SELECT t.id FROM {rows} WHERE ({x})::text <> '6' LIMIT 5",
    "SELECT ARRAY(SELECT t.id || ':' || ({x}) FROM unnest(ARRAY[o.id + 9, 2, o.id], '{{1,2,3}}'::int[]) t (id, n))"
    " FROM br_t o ORDER BY o.id",
]


def error_kind(state):
    """Which of several errors comes first is left open."""
    return "a bad value" if state in ("21000", "22012", "22P02") else state


def scenario(rng, round):
    rows, statements = [6, 28, 90, 28][round % 4], Statements(rng)
    again = f"DELETE FROM br_t; INSERT INTO br_t SELECT g, g % 4, nullif(g % 5, 0) FROM generate_series(1, {rows}) g"
    made = [Statement(statements.statement()) for _ in range(STATEMENTS)]
    made = [
        replace(own, saved=again * before.writes) for before, own in zip([Statement(""), *made], made, strict=False)
    ]
    ordered = [rng.choice(IN_ORDER).format(x=rng.choice(HARMLESS), rows=rng.choice(ORDERED)) for _ in range(10)]
    return Scenario(
        "TABLE br_t, br_u",
        TABLES.format(rows=rows),
        (*(Statement(sql, keeps_order=True) for sql in ordered), *made),
        settings=("br.flag = 'y'",),
        contents=("SELECT * FROM br_t",),
        lockable="SELECT id FROM br_t",
        error_kind=error_kind,
    )
