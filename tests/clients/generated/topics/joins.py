"""Nested joins, subqueries, groups, windows and set operations over three small tables with many NULLs."""

import random

from ..scenario import Scenario, Statement

Columns = list[tuple[str, str]]
COLUMNS: Columns = [("id", "int"), ("a", "int"), ("b", "int"), ("n", "num"), ("u", "num"), ("s", "text")]
TABLE_ROWS = {"r0": 7, "r1": 30, "r2": 120}


class Generator:
    """Makes one query. A scope lists the columns in reach, each with its kind."""

    def __init__(self, rng: random.Random) -> None:
        self.random = rng
        self.aliases = 0

    def pick(self, *choices: str) -> str:
        return self.random.choice(choices)

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def column(self, scope: Columns, kind: str) -> str:
        names = [name for name, own in scope if own == kind]
        return self.pick(*names) if names else self.literal(kind)

    def literal(self, kind: str) -> str:
        return self.pick(*{"int": "0 1 2 5 11", "num": "0.5 2.00 3", "text": "'a'::text 'bb'::text"}[kind].split())

    def value(self, scope: Columns, kind: str, depth: int) -> str:
        roll = self.random.random()
        if roll < 0.65 or depth == 0:
            return self.column(scope, kind)
        a, b = self.value(scope, kind, depth - 1), self.pick(self.column(scope, kind), self.literal(kind))
        if roll < 0.75:
            return f"({a} {'||' if kind == 'text' else self.pick('+', '-', '*')} {b})"
        if roll < 0.82:
            return f"coalesce({a}, {b})"
        if roll < 0.90:
            return f"CASE WHEN {self.condition(scope, depth - 1)} THEN {a} ELSE {b} END"
        rest, own = self.subquery(scope, depth - 1)
        item = self.column(own, kind)
        first = f"(SELECT {item} {rest} ORDER BY {item} || '' DESC LIMIT 1)"
        return first if self.chance(0.2) else f"(SELECT {self.aggregate(own, kind)} {rest})"

    def aggregate(self, scope: Columns, kind: str) -> str:
        item = self.column(scope, kind)
        counts = [
            "count(*)",
            f"count({item})",
            f"count(DISTINCT {item})",
            f"sum({item})",
            f"sum(DISTINCT {item})",
        ]
        more = {
            "int": counts,
            "num": [f"sum({item})", f"round(avg({item}), 4)"],
            "text": [f"string_agg({item}, ',' ORDER BY {item})"],
        }
        call = self.pick(f"min({item})", f"max({item})", *more[kind])
        filtered = self.chance(0.1) and not call.startswith("round")
        return f"{call} FILTER (WHERE {self.condition(scope, 0)})" if filtered else call

    def condition(self, scope: Columns, depth: int) -> str:
        roll, kind = self.random.random(), self.pick("int", "int", "num", "text")
        left, op = self.value(scope, kind, depth), self.pick("=", "=", "<>", "<", ">=", "IS DISTINCT FROM")
        if roll < 0.1:
            return f"{left} IS {self.pick('', 'NOT ')}NULL"
        if roll < 0.2:
            return f"{left} {self.pick('', 'NOT ')}IN ({self.literal(kind)}, {self.literal(kind)})"
        if roll < 0.55 or depth == 0:
            return f"{left} {op} {self.pick(self.value(scope, kind, depth), self.literal(kind))}"
        if roll < 0.75:
            both = f" {self.pick('AND', 'OR')} ".join(self.condition(scope, depth - 1) for _ in range(2))
            return f"{self.pick('', '', 'NOT ')}({both})"
        rest, own = self.subquery(scope, depth - 1)
        if roll < 0.87:
            return f"{self.pick('', 'NOT ')}EXISTS (SELECT {rest})"
        return f"{left} {self.pick('IN', 'NOT IN', '> ANY', '<= ALL')} (SELECT {self.column(own, kind)} {rest})"

    def equality(self, left: Columns, right: Columns) -> str:
        kind = self.pick("int", "int", "int", "num", "text")
        return f"{self.column(left, kind)} = {self.column(right, kind)}"

    def subquery(self, outer: Columns, depth: int) -> tuple[str, Columns]:
        source, own = self.source(depth, self.random.choice([0, 0, 1]))
        tests = [self.equality(outer, own)] * self.chance(0.7)
        tests += [self.condition(own + outer * self.chance(0.4), depth)] * self.chance(0.6)
        return f"FROM {source} WHERE {' AND '.join(tests) or 'true'}", own

    def table(self, depth: int) -> tuple[str, Columns]:
        self.aliases += 1
        alias = f"t{self.aliases}"
        if depth == 0 or self.chance(0.75):
            return f"{self.pick(*TABLE_ROWS)} {alias}", [(f"{alias}.{name}", kind) for name, kind in COLUMNS]
        kinds = ["int", "int", "num", "text"]
        columns = [(f"{alias}.c{index}", kind) for index, kind in enumerate(kinds)]
        return f"({self.query(kinds, depth - 1)}) {alias}(c0, c1, c2, c3)", columns

    def lateral(self, outer: Columns) -> tuple[str, Columns]:
        rest, own = self.subquery(outer, 0) if self.chance(0.7) else ("", [])
        kinds = ["int", "num", "text"]
        first, second = (", ".join(self.value(outer + own, kind, 1) for kind in kinds) for _ in range(2))
        query = f"SELECT {first} {rest}" if rest else f"VALUES ({first}), ({second})"
        self.aliases += 1
        columns = [(f"t{self.aliases}.c{index}", kind) for index, kind in enumerate(kinds)]
        return f"LATERAL ({query}) t{self.aliases}(c0, c1, c2)", columns

    def source(self, depth: int, joins: int) -> tuple[str, Columns]:
        text, scope = self.table(depth)
        for _ in range(joins):
            kind = self.pick("", "", "LEFT", "LEFT", "RIGHT", "FULL")
            right, own = self.lateral(scope) if kind in ("", "LEFT") and self.chance(0.15) else self.table(depth)
            tests = [self.equality(scope, own)] * (kind == "FULL" or self.chance(0.9))
            tests += [self.condition(scope + own, 0)] * (not tests or self.chance(0.4))
            text, scope = f"{text} {kind} JOIN {right} ON {' AND '.join(tests)}", scope + own
        return text, scope

    def window(self, scope: Columns, kind: str) -> str:
        key, item = self.column(scope, "int"), self.column(scope, kind)
        edges = ["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"]
        first, last = sorted(self.random.sample(range(len(edges)), 2))
        frame = f"{self.pick('RANGE', 'GROUPS')} BETWEEN {edges[first]} AND {edges[last]}" * self.chance(0.7)
        calls = [f"max({item})"] + ["rank()", "dense_rank()", f"sum({item})", "count(*)"] * (kind == "int")
        order = f"{key} {self.pick('', 'DESC', 'NULLS FIRST')}"
        return f"{self.pick(*calls)} OVER (PARTITION BY {self.column(scope, 'text')} ORDER BY {order} {frame})"

    def grouping(self, keys: list[str]) -> str:
        listed = ", ".join(keys)
        some = ", ".join(key for key in keys if self.chance(0.5))
        sets = [f"ROLLUP ({listed})", f"CUBE ({listed})", f"GROUPING SETS ({listed}, ({some}))"]
        return self.pick(listed, listed, listed, *sets)

    def query(self, kinds: list[str], depth: int) -> str:
        if depth > 0 and self.chance(0.1):
            op = f"{self.pick('UNION', 'INTERSECT', 'EXCEPT')} {self.pick('', 'ALL')}"
            return f"({self.query(kinds, depth - 1)}) {op} ({self.query(kinds, depth - 1)})"
        source, scope = self.source(depth, self.random.choice([0, 1, 1, 2]))
        rest = f"FROM {source}" + f" WHERE {self.condition(scope, depth)}" * self.chance(0.7)
        if self.chance(0.35):
            keys = [self.column(scope, kind) if self.chance(0.4) else "" for kind in kinds]
            items = [key or self.aggregate(scope, kind) for key, kind in zip(keys, kinds, strict=True)]
            rest += f" GROUP BY {self.grouping(list(filter(None, keys)))}" if any(keys) else ""
            rest += " HAVING count(*) > 1" * self.chance(0.2)
        else:
            items = [
                self.window(scope, kind) if self.chance(0.07) else self.value(scope, kind, depth) for kind in kinds
            ]
        if self.chance(0.15):
            rest += f" ORDER BY {', '.join(str(n + 1) for n in range(len(kinds)))} LIMIT 9 OFFSET {self.pick('0', '3')}"
        return f"SELECT {'DISTINCT' * self.chance(0.1)} {', '.join(items)} {rest}"


def table(rng: random.Random, name: str, count: int) -> str:
    def row(key: int) -> str:
        values = [rng.randrange(6), rng.randrange(-3, 25), rng.randrange(9) / 2, rng.randrange(9) / 4]
        cells = [*values, rng.choice(["a", "bb", "", "é", "ab"])]
        return ", ".join([str(key), *("NULL" if rng.random() < 0.15 else repr(cell) for cell in cells)])

    rows = ", ".join(f"({row(key)})" for key in range(count))
    columns = "id int PRIMARY KEY, a int2, b int8, n numeric(6,2), u numeric, s text"
    return f"CREATE TABLE {name} ({columns}); INSERT INTO {name} VALUES {rows}"


def scenario(rng: random.Random, round: int) -> Scenario:
    return Scenario(
        f"TABLE {', '.join(TABLE_ROWS)}",
        ";\n".join(table(rng, name, count) for name, count in TABLE_ROWS.items()),
        tuple(Statement(Generator(rng).query(["int", "num", "text"], 1 + number % 2)) for number in range(25)),
        indexes=tuple(
            f"CREATE INDEX ON {name} ({column})" for name in TABLE_ROWS for column in "abs" if rng.random() < 0.3
        ),
        # Whether a row that overflows is ever computed depends on the plan.
        error_kind=lambda state: None,
        ignores_scale=True,
    )
