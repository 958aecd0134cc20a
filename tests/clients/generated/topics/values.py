"""Expressions of every type over edge values, in each kind of statement. Errors must be of the same class."""

from functools import partial

from expressions import KINDS, ORDERED, Expressions, quote

from ..scenario import Scenario, Statement, keys_as_parameters

ROWS = 24
STATEMENTS = 400
COLUMNS = {name: (ty, values) for columns, values in KINDS.values() for name, ty in columns.items()}
# Equal values of these kinds look alike, so it does not matter which of them a group shows.
PLAIN = ["int", "small", "text", "char", "bool", "date", "ts", "bytes"]


class Statements(Expressions):
    def expr(self, kinds=KINDS, depth=None):
        return self.build(self.rng.choice(list(kinds)), self.rng.randint(1, 3) if depth is None else depth)

    def key(self):
        return self.rng.randrange(ROWS + 2)

    def test(self):
        """Cannot fail, so the order in which a server tests conditions does not show."""
        kind = self.rng.choice(ORDERED)
        column, op = self.column(kind), self.rng.choice(["=", "<>", "<", ">=", "IS DISTINCT FROM"])
        low = self.key()
        return self.rng.choice(
            [
                f"{column} {op} {self.literal(kind)}",
                f"{column} {op} {self.column(kind)}",
                f"({column} IS NULL OR id IN ({low}, {self.key()}))",
                f"id BETWEEN {low} AND {low + 5}",
                f"id {op} {low}.5",
            ]
        )

    def point(self):
        return f"SELECT {self.expr()} FROM typed WHERE id = {self.key()}"

    def scan(self):
        # The join keeps the expression in the query engine, and one row leaves few that fail.
        where = self.rng.choice([f"id + 0 = {self.key()}", self.test()])
        return f"SELECT id, {self.expr()} FROM typed JOIN (SELECT id FROM typed) u USING (id) WHERE {where} ORDER BY id"

    def sort(self):
        order = self.rng.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
        limit = self.rng.choice(["", "LIMIT 5", "LIMIT 3 OFFSET 2"])
        return f"SELECT id FROM typed WHERE {self.test()} ORDER BY {self.expr(ORDERED, 0)} {order}, id {limit}"

    def aggregate(self):
        return self.rng.choice(
            [
                f"{self.rng.choice(['sum', 'avg'])}({self.expr(['int', 'num', 'span'], self.rng.randint(0, 1))})",
                f"{self.rng.choice(['min', 'max'])}({self.expr(['int', 'text', 'date', 'ts'], 0)})",
                f"count(DISTINCT {self.expr(ORDERED, 0)})",
                f"count(*) FILTER (WHERE {self.test()})",
                "string_agg(s, ',' ORDER BY id)",
            ]
        )

    def group(self):
        return f"SELECT {self.expr(PLAIN, 0)}, {self.aggregate()} FROM typed WHERE {self.test()} GROUP BY 1 ORDER BY 1"

    def total(self):
        return f"SELECT {self.aggregate()} FROM typed WHERE {self.test()}"

    def pair(self):
        kind = self.rng.choice(ORDERED)
        return self.column(kind), self.column(kind)

    def join(self):
        (left, right), how = self.pair(), self.rng.choice(["INNER", "LEFT", "FULL"])
        inner = f"(SELECT * FROM typed WHERE {self.test()})"
        return f"SELECT a.id, z.id FROM typed a {how} JOIN {inner} z ON a.{left} = z.{right} ORDER BY 1, 2"

    def subquery(self):
        (left, right), negation = self.pair(), self.rng.choice(["", "NOT"])
        condition = self.rng.choice(
            [
                f"a.{left} {negation} IN (SELECT {right} FROM typed WHERE {self.test()})",
                f"{negation} EXISTS (SELECT FROM typed WHERE {right} = a.{left} AND id <> a.id)",
                f"id > (SELECT count(*) FROM typed WHERE {right} < a.{left})",
            ]
        )
        return f"SELECT id FROM typed a WHERE {condition} ORDER BY id"

    def combine(self):
        kind, how = self.rng.choice(PLAIN), self.rng.choice(["UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL"])
        sides = (f"SELECT {self.column(kind)} FROM typed WHERE {self.test()}" for _ in range(2))
        return f" {how} ".join(sides) + " ORDER BY 1"

    def window(self):
        call = self.rng.choice(["rank()", "dense_rank()", "sum(i8)", "avg(n2)", "count(s)"])
        over = f"PARTITION BY {self.expr(['small', 'bool'], 0)} ORDER BY {self.expr(ORDERED, 0)}"
        return f"SELECT id, {call} OVER ({over}) FROM typed ORDER BY id"

    def assignment(self):
        kind = self.rng.choice([kind for kind in KINDS if kind != "small"])
        source = self.rng.choice(["int", "num"]) if kind in ("int", "num") else kind
        return self.column(kind), self.expr([source], 1)

    def update(self):
        (column, value), one = self.assignment(), f"id = {self.key()}"
        where = self.rng.choice([f"{one} RETURNING *", f"{one} AND {self.test()} RETURNING {self.expr()}", self.test()])
        return f"UPDATE typed SET {column} = {value} WHERE {where}"

    def upsert(self):
        column = self.rng.choice(list(COLUMNS))
        action = self.rng.choice(
            ["", "ON CONFLICT DO NOTHING", f"ON CONFLICT (id) DO UPDATE SET {column} = excluded.{column}"]
        )
        value = quote(self.rng.choice(COLUMNS[column][1]))
        return f"INSERT INTO typed (id, {column}) VALUES ({self.key()}, {value}) {action} RETURNING *"

    def delete(self):
        return f"DELETE FROM typed WHERE id = {self.key()} AND {self.test()} AND k = 1 RETURNING id"

    def any(self):
        reads = [self.point, self.scan] * 4 + [self.sort, self.group, self.total, self.join, self.subquery]
        return self.rng.choice(
            reads + [self.combine, self.window, self.update, self.update, self.upsert, self.delete]
        )()


def fits(ty, value):
    if ty == "real":
        return value not in ("1e300", "5e-324")
    limit = {"smallint": 2**15, "integer": 2**31, "numeric(12,2)": 10**10, "numeric(30,6)": 10**24}.get(ty)
    return not limit or -limit <= float(value) < limit


def table(rng):
    columns = ", ".join(f"{name} {ty}" for name, (ty, _) in COLUMNS.items())
    choices = [[quote(value) for value in values if fits(ty, value)] for ty, values in COLUMNS.values()]
    rows = ([str(key), *("NULL" if rng.random() < 0.1 else rng.choice(own) for own in choices)] for key in range(ROWS))
    values = ",\n".join(f"({', '.join(row)})" for row in rows)
    return f"CREATE TABLE typed (id int PRIMARY KEY, {columns}); INSERT INTO typed VALUES {values}"


def scenario(rng, round):
    statements, indexed = Statements(rng), rng.sample([name for name in COLUMNS if name != "j"], round % 4)
    return Scenario(
        "TABLE typed",
        table(rng),
        tuple(Statement(statements.any()) for _ in range(STATEMENTS)),
        indexes=tuple(f"CREATE INDEX ON typed ({column})" for column in indexed),
        settings=(f"TimeZone = '{['UTC', 'America/New_York'][round % 2]}'",),
        contents=("SELECT * FROM typed",),
        lockable="SELECT id FROM typed",
        error_kind=lambda state: state[:2],
        parameterize=partial(keys_as_parameters, literals=True),
    )
