"""Seeded random statements give the rows that a real PostgreSQL gives, or an error of the same class.

A statement that names one key runs on the point path; the others are distributed queries. SEEDS=100:200
tries more.
"""

import os
import random
import re

import psycopg
import pytest
from expressions import KINDS, ORDERED, Expressions, quote

ROWS = 24
STATEMENTS = 400
COLUMNS = {name: (ty, values) for columns, values in KINDS.values() for name, ty in columns.items()}
# Equal values of these kinds look alike, so it does not matter which of them a group shows.
PLAIN = ["int", "small", "text", "char", "bool", "date", "ts", "bytes"]


class Server:
    def __init__(self, url, zone):
        self.db = psycopg.connect(url, autocommit=True)
        self.db.execute(f"SET TimeZone = '{zone}'")

    def answer(self, sql, params=None):
        """The types and text of the rows, or the class of the error."""
        result = self.db.pgconn.exec_params(sql.encode(), params) if params else self.db.pgconn.exec_(sql.encode())
        if state := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
            return state[:2].decode()
        columns = range(result.nfields)
        rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
        return result.command_status, [result.ftype(column) for column in columns], rows

    def copied(self, table, options):
        with self.db.cursor().copy(f"COPY (SELECT * FROM {table} ORDER BY id) TO STDOUT ({options})") as copy:
            return b"".join(copy)


def with_parameters(sql):
    """Turns keys and typed literals into parameters, whose types the server must infer."""
    params = []

    def parameter(match):
        text, cast, key = match.groups("")
        if not (cast or key):
            return match[0]
        params.append((key or text.replace("''", "'")).encode())
        return f"${len(params)}{cast}"

    return re.sub(r"'((?:[^']|'')*)'(::)?|(?<=id = )(\d+)(?![\d.])", parameter, sql), params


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
        return f"SELECT {self.expr()} FROM t WHERE id = {self.key()}"

    def scan(self):
        # The join keeps the expression in the query engine, and one row leaves few that fail.
        where = self.rng.choice([f"id + 0 = {self.key()}", self.test()])
        return f"SELECT id, {self.expr()} FROM t JOIN (SELECT id FROM t) u USING (id) WHERE {where} ORDER BY id"

    def sort(self):
        order = self.rng.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
        limit = self.rng.choice(["", "LIMIT 5", "LIMIT 3 OFFSET 2"])
        return f"SELECT id FROM t WHERE {self.test()} ORDER BY {self.expr(ORDERED, 0)} {order}, id {limit}"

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
        return f"SELECT {self.expr(PLAIN, 0)}, {self.aggregate()} FROM t WHERE {self.test()} GROUP BY 1 ORDER BY 1"

    def total(self):
        return f"SELECT {self.aggregate()} FROM t WHERE {self.test()}"

    def pair(self):
        kind = self.rng.choice(ORDERED)
        return self.column(kind), self.column(kind)

    def join(self):
        (left, right), how = self.pair(), self.rng.choice(["INNER", "LEFT", "FULL"])
        inner = f"(SELECT * FROM t WHERE {self.test()})"
        return f"SELECT a.id, z.id FROM t a {how} JOIN {inner} z ON a.{left} = z.{right} ORDER BY 1, 2"

    def subquery(self):
        (left, right), negation = self.pair(), self.rng.choice(["", "NOT"])
        condition = self.rng.choice(
            [
                f"a.{left} {negation} IN (SELECT {right} FROM t WHERE {self.test()})",
                f"{negation} EXISTS (SELECT FROM t WHERE {right} = a.{left} AND id <> a.id)",
                f"id > (SELECT count(*) FROM t WHERE {right} < a.{left})",
            ]
        )
        return f"SELECT id FROM t a WHERE {condition} ORDER BY id"

    def combine(self):
        kind, how = self.rng.choice(PLAIN), self.rng.choice(["UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL"])
        sides = (f"SELECT {self.column(kind)} FROM t WHERE {self.test()}" for _ in range(2))
        return f" {how} ".join(sides) + " ORDER BY 1"

    def window(self):
        call = self.rng.choice(["rank()", "dense_rank()", "sum(i8)", "avg(n2)", "count(s)"])
        over = f"PARTITION BY {self.expr(['small', 'bool'], 0)} ORDER BY {self.expr(ORDERED, 0)}"
        return f"SELECT id, {call} OVER ({over}) FROM t ORDER BY id"

    def assignment(self):
        kind = self.rng.choice([kind for kind in KINDS if kind != "small"])
        source = self.rng.choice(["int", "num"]) if kind in ("int", "num") else kind
        return self.column(kind), self.expr([source], 1)

    def update(self):
        (column, value), one = self.assignment(), f"id = {self.key()}"
        where = self.rng.choice([f"{one} RETURNING *", f"{one} AND {self.test()} RETURNING {self.expr()}", self.test()])
        return f"UPDATE t SET {column} = {value} WHERE {where}"

    def upsert(self):
        column = self.rng.choice(list(COLUMNS))
        action = self.rng.choice(
            ["", "ON CONFLICT DO NOTHING", f"ON CONFLICT (id) DO UPDATE SET {column} = excluded.{column}"]
        )
        value = quote(self.rng.choice(COLUMNS[column][1]))
        return f"INSERT INTO t (id, {column}) VALUES ({self.key()}, {value}) {action} RETURNING *"

    def delete(self):
        return f"DELETE FROM t WHERE id = {self.key()} AND {self.test()} AND k = 1 RETURNING id"

    def any(self):
        reads = [self.point, self.scan] * 4 + [self.sort, self.group, self.total, self.join, self.subquery]
        return self.rng.choice(
            reads + [self.combine, self.window, self.update, self.update, self.upsert, self.delete]
        )()


def first_rows(rng, postgres):
    """Literals for each column, among those that its type accepts."""

    def accepted(ty, values):
        return [quote(value) for value in values if postgres.answer(f"SELECT {quote(value)}::{ty}") != "22"]

    choices = [accepted(ty, values) for ty, values in COLUMNS.values()]
    for key in range(ROWS):
        yield ", ".join([str(key), *("NULL" if rng.random() < 0.1 else rng.choice(own) for own in choices)])


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEEDS", "0:8").split(":"))))
def test_random_statements(url, postgres_url, seed):
    rng, zone = random.Random(seed), ["UTC", "America/New_York"][seed % 2]
    ours, theirs = Server(url, zone), Server(postgres_url, zone)
    if seed % 3:
        # So few rows would otherwise be left to one worker.
        ours.db.execute(f"SET leasegrid.workers = {3 * (seed % 3)}")
    columns = ", ".join(f"{name} {ty}" for name, (ty, _) in COLUMNS.items())
    rows = ", ".join(f"({row})" for row in first_rows(rng, theirs))
    setup = [f"CREATE TABLE t (id int PRIMARY KEY, {columns})", f"INSERT INTO t VALUES {rows}"]
    setup += [f"CREATE INDEX ON t ({column})" for column in rng.sample([c for c in COLUMNS if c != "j"], seed % 4)]
    statements = Statements(rng)
    script = [*setup, *(statements.any() for _ in range(STATEMENTS)), "SELECT * FROM t ORDER BY id"]
    differences, failures = [], 0
    for sql in script:
        sql = re.sub(r"(?<=[A-Z] )t\b", f"random_{seed}", sql)
        request = with_parameters(sql) if rng.random() < 0.4 else (sql,)
        found, expected = ours.answer(*request), theirs.answer(*request)
        failures += isinstance(expected, str)
        if found != expected:
            differences.append(f"{request}\n     is {found}\n    not {expected}")
    assert not differences, "\n".join(differences)
    for options in ("FORMAT text", "FORMAT csv, HEADER, DELIMITER ' ', ESCAPE '\\'"):
        assert ours.copied(f"random_{seed}", options) == theirs.copied(f"random_{seed}", options)
    for server in (ours, theirs):
        server.db.execute(f"DROP TABLE random_{seed}")
        server.db.close()
    assert failures < len(script) / 3, "too few statements get as far as an answer"
