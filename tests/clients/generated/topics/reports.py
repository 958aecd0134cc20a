"""WITH queries that are used several times, the first rows of partitions, wide windows, percentiles and quotients."""

import random

from ..scenario import Scenario, Statement
from .joins import TABLE_ROWS, Columns, Generator, table

KINDS = ["int", "int", "num", "text"]


class Reporter(Generator):
    # Joins of joins would give millions of rows.
    most_joins = 1

    def source(self, depth: int, joins: int) -> tuple[str, Columns]:
        return super().source(depth, min(joins, self.most_joins))

    def rows(self) -> tuple[str, Columns]:
        source, scope = self.source(0, self.random.choice([0, 0, 1]))
        return f"FROM {source}" + f" WHERE {self.condition(scope, 0)}" * self.chance(0.4), scope

    def summary(self) -> str:
        rest, scope = self.rows()
        if self.chance(0.25):
            items = [self.window(scope, kind) if self.chance(0.5) else self.value(scope, kind, 1) for kind in KINDS]
            return f"SELECT {', '.join(items)} {rest}"
        keys = [self.value(scope, kind, 0) if self.chance(0.5) else "" for kind in KINDS]
        items = [key or self.aggregate(scope, kind) for key, kind in zip(keys, KINDS, strict=True)]
        groups = f" GROUP BY {self.grouping(list(filter(None, keys)))}" if any(keys) else ""
        return f"SELECT {', '.join(items)} {rest}{groups}"

    def reused(self) -> str:
        """Each use reads other columns, and some have conditions of their own."""
        names, queries = [], []
        for name in ["w0", "w1"][: self.random.choice([1, 2])]:
            query = (Reader(self.random, names, 0) if names else self).summary()
            queries.append(f"{name}(c0, c1, c2, c3) AS {self.pick('', '', 'MATERIALIZED')} ({query})")
            names = [*names, name]
        user = Reader(self.random, names, 1)
        sides = [user.query(["int", "num", "text"], 1) for _ in range(self.random.choice([1, 2]))]
        return f"WITH {', '.join(queries)} SELECT * FROM (({') UNION ALL ('.join(sides)})) every"

    def order(self, scope: Columns) -> str:
        keys = (self.column(scope, self.pick(*KINDS)) for _ in range(self.random.randint(1, 3)))
        return ", ".join(f"{key} {self.pick('', 'DESC', 'NULLS FIRST', 'DESC NULLS LAST')}" for key in keys)

    def first_rows(self) -> str:
        source, scope = self.table(0)
        (key, _), group, order = scope[0], self.column(scope, self.pick(*KINDS)), self.order(scope)
        if self.chance(0.25):
            return f"SELECT DISTINCT ON ({group}) {key} FROM {source} ORDER BY {group}, {order}, {key}"
        rank, order = self.random.choice([("rank()", order), ("row_number()", f"{order}, {key}")])
        over = f"{f'PARTITION BY {group}' * self.chance(0.8)} ORDER BY {order}"
        test = f"{self.pick('=', '<', '<=')} {self.pick('1', '2', '5')}"
        return f"SELECT * FROM (SELECT {key}, {rank} OVER ({over}) AS place FROM {source}) ranked WHERE place {test}"

    def wide_window(self) -> str:
        edges = ["UNBOUNDED PRECEDING", "15 PRECEDING", "CURRENT ROW", "9 FOLLOWING", "UNBOUNDED FOLLOWING"]
        first, last = sorted(self.random.sample(range(len(edges)), 2))
        calls = ["sum(u)", "min(s)", "lead(id, b::int)", "nth_value(id, a + 1)", "last_value(id)", "ntile(7)"]
        call = self.pick(*calls, "percent_rank()", "count(*) FILTER (WHERE a > 2)")
        frame = f"{self.pick('ROWS', 'RANGE', 'GROUPS')} BETWEEN {edges[first]} AND {edges[last]}"
        over = f"{self.pick('', 'PARTITION BY id % 2')} ORDER BY id * 37 % 127 {self.pick('', 'DESC')} {frame}"
        return f"SELECT id, {call} OVER ({over}) FROM r2"

    def percentiles(self) -> str:
        rest, scope = self.rows()

        def call() -> str:
            kind, fraction = self.pick(*KINDS), self.pick("0", "0.3", "0.5", "1", "ARRAY[0.9, NULL, 0.25]")
            name = "disc" if kind == "text" else self.pick("disc", "cont")
            value = self.column(scope, kind) + "::float8" * (kind == "num")
            within = f"percentile_{name}({fraction}) WITHIN GROUP (ORDER BY {value} {self.pick('', 'DESC')})"
            return within + f" FILTER (WHERE {self.condition(scope, 0)})" * self.chance(0.3)

        group = f" GROUP BY {self.column(scope, 'int')}" * self.chance(0.3)
        return f"SELECT {call()}, {self.aggregate(scope, 'int')}, {call()} {rest}{group}"

    def quotients(self) -> str:
        share = (
            f"{self.pick('n', 'u', 'n * 1234.5', 'b::numeric')} / {self.pick('3', '0.07', 'nullif(u, 0)', '(n + 1)')}"
        )
        term = self.pick(share, f"{share} - n", f"round({share}, 3)", f"CASE WHEN {share} > 1 THEN n ELSE 0 END")
        return f"SELECT a, sum({term})::text, max(({term})::numeric(9, 2)) FROM r2 GROUP BY a"


class Reader(Reporter):
    """Most of its tables are WITH queries."""

    def __init__(self, rng: random.Random, names: list[str], most_joins: int) -> None:
        super().__init__(rng)
        self.names, self.most_joins = names, most_joins

    def table(self, depth: int) -> tuple[str, Columns]:
        if self.chance(0.15):
            return super().table(0)
        self.aliases += 1
        alias = f"t{self.aliases}"
        return f"{self.pick(*self.names)} {alias}", [(f"{alias}.c{index}", kind) for index, kind in enumerate(KINDS)]


def scenario(rng: random.Random) -> Scenario:
    makers = [Reporter.reused] * 3 + [Reporter.first_rows, Reporter.wide_window, Reporter.percentiles]
    return Scenario(
        f"TABLE {', '.join(TABLE_ROWS)}",
        ";\n".join(table(rng, name, min(count, 40)) for name, count in TABLE_ROWS.items()),
        tuple(Statement(make(Reporter(rng))) for make in [*makers, Reporter.quotients] * 4),
        # Whether a row that overflows is ever computed depends on the plan.
        error_kind=lambda state: None,
        ignores_scale=True,
        topic="reports",
    )
