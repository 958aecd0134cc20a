"""The same few values are read and written through indexes again and again, while their rows move.

So what a node remembers of those rows is often right, and often wrong.
"""

import re

from ..scenario import Scenario, Statement

STATEMENTS = 60

TABLES = """
    CREATE SEQUENCE hi_draws;
    CREATE TABLE hi_account (id {key} PRIMARY KEY, mail text, team int, gone bool NOT NULL DEFAULT false,
        n int CHECK (n < 40), price numeric, drawn bigint DEFAULT nextval('hi_draws'));
    CREATE UNIQUE INDEX ON hi_account ({unique}) {nulls} {listed};
    INSERT INTO hi_account SELECT g, 'm' || g, g % 3, false, g, g, 0 FROM generate_series(1, 7) g;
    CREATE TABLE hi_post (id int PRIMARY KEY, team int, at int, body text);
    INSERT INTO hi_post SELECT g, g % 3, g * 7 % 31, 'b' || g FROM generate_series(1, 30) g
"""
INDEXES = ("CREATE INDEX ON hi_post (team, at)", "CREATE INDEX ON hi_account (team)")


class Author:
    def __init__(self, rng):
        self.rng, self.fresh = rng, iter(range(100, 1000))
        self.unique = self.pick(["mail"], ["mail"], ["lower(mail)"], ["team", "mail"], ["price"])
        self.listed = self.pick("", "", "WHERE NOT gone")

    def pick(self, *choices):
        return self.rng.choice(choices)

    def values(self):
        no = self.pick(1, 1, 2, 2, 3, 8)
        mail = self.pick(*[f"'m{no}'"] * 9, "NULL", f"'M{no}'")
        return {"mail": mail, "lower(mail)": mail, "team": no % 3, "price": self.pick(no, f"{no}.0")}

    def named(self):
        values = self.values()
        return " AND ".join([f"{key} = {values[key]}" for key in self.unique] + ["NOT gone"] * bool(self.listed))

    def upsert(self):
        values, own = self.values(), self.pick("mail = excluded.mail, ", "price = excluded.price, ", "", "")
        row = f"{next(self.fresh)}, {values['mail']}, {values['team']}, {self.pick(1, 2, 30, 40)}, {values['price']}"
        change = self.pick("n = a.n + excluded.n", "n = excluded.n", "drawn = excluded.drawn", "gone = true")
        return (
            f"INSERT INTO hi_account AS a (id, mail, team, n, price) VALUES ({row})"
            f" ON CONFLICT ({', '.join(self.unique)}) {self.listed} DO UPDATE SET {own}{change}"
            f" {self.pick('', '', 'WHERE a.n % 2 = 0', 'WHERE 10 / (a.n - 3) > 1')} {self.pick('', 'RETURNING *')}"
        )

    def update(self):
        change = self.pick(*["n = n + 1"] * 3, "n = 0", "n = n + 30", "drawn = 7 / n", "team = 1")
        also = self.pick("", "", "", " AND n % 2 = 0")
        return f"UPDATE hi_account SET {change} WHERE {self.named()}{also} {self.pick('', 'RETURNING id, n')}"

    def read(self):
        team = self.pick(1, 1, 2)
        return self.pick(
            f"SELECT * FROM hi_account WHERE {self.named()}",
            f"SELECT * FROM hi_post WHERE team = {team}",
            f"SELECT id, body FROM hi_post WHERE team = {team} ORDER BY at DESC, id DESC LIMIT {self.pick(1, 4, 4)}",
            f"SELECT a.n, p.* FROM hi_account a JOIN hi_post p ON p.team = a.id WHERE a.id = {team}",
            f"SELECT a.n, p.body FROM hi_account a LEFT JOIN hi_post p USING (team) WHERE {self.named()}",
        )

    def move(self):
        """It never fails."""
        post, id = self.rng.randrange(1, 31), self.pick(1, 2, 3)
        return self.pick(
            f"UPDATE hi_account SET id = {next(self.fresh)} WHERE {self.named()}",
            f"DELETE FROM hi_account WHERE {self.named()}",
            # Another row takes the key.
            f"UPDATE hi_account SET id = {next(self.fresh)} WHERE id = {id};"
            f" UPDATE hi_account SET id = {id} WHERE id = (SELECT min(id) FROM hi_account WHERE id > {id})",
            f"UPDATE hi_post SET team = (team + 1) % 3 WHERE id % 10 = {post % 10}",
            f"UPDATE hi_post SET body = body || 'x', at = (at + {self.pick(0, 9)}) % 31 WHERE id % 4 = {post % 4}",
            f"UPDATE hi_post SET id = {next(self.fresh)} WHERE id = {post}",
            f"DELETE FROM hi_post WHERE id = {post}",
        )

    def statement(self):
        sql, moves = self.pick(self.read, self.read, self.update, self.upsert)(), self.rng.random()
        return Statement(sql, saved=self.move() * (moves < 0.4), unsaved=self.move() * (moves > 0.9))


def as_parameters(sql):
    params = []

    def parameter(match):
        params.append(match[2].strip("'"))
        return f"{match[1]}${len(params)}"

    return re.sub(r"\b((?:mail\)?|team) = )('[^']*'|\d+)", parameter, sql), tuple(params)


def scenario(rng):
    author = Author(rng)
    terms = {"key": author.pick("int", "numeric"), "nulls": author.pick("", "NULLS NOT DISTINCT")}
    return Scenario(
        "TABLE hi_account, hi_post; SEQUENCE hi_draws",
        TABLES.format(unique=", ".join(author.unique), listed=author.listed, **terms),
        tuple(author.statement() for _ in range(STATEMENTS)),
        indexes=INDEXES,
        contents=("TABLE hi_account", "TABLE hi_post"),
        sequence="hi_draws",
        parameterize=as_parameters,
        topic="hints",
    )
