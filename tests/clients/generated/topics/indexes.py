"""Any conditions and orders, over a key of three columns and indexes of every kind that are made up as well."""

import re

from ..scenario import Scenario, Statement

STATEMENTS = 60

TABLES = """
    CREATE TABLE ix_item (shop int, code varchar(9), no bigint, state text, rank int, price numeric, open bool,
        note text, PRIMARY KEY (shop, code, no));
    INSERT INTO ix_item SELECT g % 4, (ARRAY['a_1', 'ab', 'Ab', 'a%', '1bÉ'])[g % 5 + 1], g,
        (ARRAY['new', 'done', 'done', 'held', NULL, 'done', 'New'])[g % 7 + 1], nullif(g % 11 - 2, 7),
        round(nullif(g % 13, 5) / 2.0, 1 + g % 3), nullif(g % 9, 0) < 3, 'n' || g % 6
        FROM generate_series(1, {rows}) g;
    CREATE TABLE ix_user (id int PRIMARY KEY, mail varchar(9), team int, gone bool NOT NULL DEFAULT false, seen int);
    CREATE UNIQUE INDEX ON ix_user ({unique}) INCLUDE (seen) {nulls} {listed};
    INSERT INTO ix_user SELECT g, 'm' || g, g % 3 FROM generate_series(1, 5) g
"""
# What conditions, orders and indexes are made of, with values to compare each with.
SUBJECTS = {
    "shop": range(-1, 5),
    "code": ["'a_1'", "'ab'", "'Ab'", "'a'", "'1b'"],
    "no": range(0, 90, 3),
    "state": ["'new'", "'done'", "'held'", "'e'"],
    "rank": range(-3, 9),
    "price": ["0", "1.5", "3.00", "2.2", "6"],
    "open": ["true", "false"],
    "lower(code)": ["'ab'", "'a_1'", "'1bé'"],
    "(rank % 3)": range(-1, 3),
    "coalesce(state, note)": ["'new'", "'n2'", "'held'"],
}
TEXTS = ["code", "state", "lower(code)", "coalesce(state, note)"]
PATTERNS = r"""LIKE 'a\_%'|LIKE 'a_%'|LIKE 'a\%'|LIKE 'ne%'|NOT LIKE 'a%'|ILIKE '1B%'|ILIKE 'a%'|LIKE 'a!_1' ESCAPE '!'
    |ILIKE '%é'|~* '\wé\M'
    |~ '^ab?'|~ '^ne.'|~ '^a\w'|~ '^(?:d)?(n)'|~ '^a{0}n'|^@ 'a'|SIMILAR TO 'ne%'|SIMILAR TO 'ab*%'""".split("|")
PREDICATES = [
    "state = 'new'",
    "state IN ('new', 'held')",
    "state <> 'done'",
    "state IS NULL",
    "rank IS NOT NULL",
    "rank > 2",
    "open",
    "NOT open AND rank BETWEEN 0 AND 5",
    "(state = 'new' OR rank < 0)",
    "price = 3",
    "lower(code) = 'ab'",
]
KEY = ["shop", "code", "no"]
ORDERS = ["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
BACKWARDS = dict(zip(ORDERS, [" DESC", " DESC", "", "", " DESC NULLS LAST", " NULLS FIRST"], strict=True))


class Author:
    def __init__(self, rng):
        self.rng = rng
        self.unique = self.pick(["lower(mail)"], ["team", "lower(mail)"], ["mail", "(team + 1)"], ["mail"])
        self.listed = self.pick("", "WHERE NOT gone", "WHERE team > 0")
        self.indexes = [self.index() for _ in range(rng.randrange(2, 7))]

    def pick(self, *choices):
        return self.rng.choice(choices)

    def index(self):
        """Its keys, their orders, and its predicate."""
        keys = self.rng.sample(list(SUBJECTS), self.pick(1, 2, 2, 3))
        return keys, [self.pick(*ORDERS) for _ in keys], self.pick("", self.pick(*PREDICATES))

    def create(self, keys, orders, predicate):
        included = self.pick("", "", "INCLUDE (note)", "INCLUDE (price, rank, state)")
        parts = ", ".join(map(str.__add__, keys, orders))
        return f"CREATE INDEX ON ix_item ({parts}) {included} {predicate and 'WHERE ' + predicate}"

    def value(self, subject):
        return "NULL" if self.rng.random() < 0.03 else str(self.pick(*SUBJECTS[subject]))

    def test(self, subject):
        a, b, c = (self.value(subject) for _ in range(3))
        maybe = self.pick("", "", "NOT ")
        return f"{subject} " + self.pick(
            *[f"= {a}"] * 3,
            f"{maybe}IN ({a}, {b}, {c})",
            f"IN ({', '.join(self.value(subject) for _ in range(self.pick(2, 40)))})",
            *[f"{self.pick('<', '<=', '>', '>=', '<>')} {a}"] * 2,
            f"{maybe}BETWEEN {a} AND {b}",
            self.pick(f"IS {maybe}NULL", f"IS {self.pick('', 'NOT ')}DISTINCT FROM {a}"),
            self.pick(*PATTERNS).strip() if subject in TEXTS else f"= {b}",
        )

    def condition(self, keys, depth=2):
        def row():
            return f"({', '.join(map(self.value, keys))})"

        if depth and self.rng.random() < 0.6:
            a, b = self.condition(keys, depth - 1), self.condition(keys, depth - 1)
            other = self.test(self.pick(*self.indexes)[0][0])
            return self.pick(
                *[f"{a} AND {b}", f"({a} OR {b})"] * 2,
                f"({a} OR {other} OR {b})",
                self.pick(
                    f"NOT ({a})", f"({a}) IS {self.pick('', 'NOT ')}{self.pick('TRUE', 'FALSE')}", f"({a}) = false"
                ),
            )
        return self.pick(
            self.test(keys[0]),
            self.pick(self.test(keys[0]), f"{self.value('state')} IN (state, code, coalesce(state, note))"),
            self.test(self.pick(*keys)),
            " AND ".join(map(self.test, keys[:2])),
            f"({', '.join(keys)}) " + self.pick(f"{self.pick('<', '<=', '>', '>=')} {row()}", f"IN ({row()}, {row()})"),
        )

    def on_items(self):
        keys, orders, predicate = self.pick((KEY, [""] * 3, ""), *self.indexes)
        subject = re.search(r"state|rank|open|price|lower\(code\)", predicate)
        ties = [column for column in KEY[: self.pick(0, 0, 1, 3)] if column not in keys]
        keys, orders = keys + ties, orders + [""] * len(ties)
        listed = self.pick(predicate, predicate, self.test(subject[0])) if subject else "true"
        where = self.pick(listed, *[f"{listed} AND {self.condition(keys)}"] * 4)
        orders = self.pick(orders, orders, [BACKWARDS[own] for own in orders], [self.pick(*ORDERS) for _ in keys])
        way, limit = self.pick("", " DESC"), f"LIMIT {self.pick(1, 3, 20)}{self.pick('', ' OFFSET 2')}"
        sorted_by = [*map(str.__add__, keys, orders), *(column + way for column in KEY)]
        first = f"ORDER BY {', '.join(sorted_by[self.pick(0, 0, 1) :])} {limit}"
        items, last = f"FROM ix_item WHERE {where}", keys[-1].replace("open", "no").replace("price", "no")
        group = keys[0].replace("price", "shop")
        change = self.pick("state = 'new'", "rank = rank + 1", "open = NOT open", "note = 'x'", "price = price * 1.0")
        return self.pick(
            f"SELECT * {items}",
            f"SELECT no, {', '.join(keys)}{self.pick('', ', note', ', price', ', state')} {items}",
            f"SELECT count(*) {items}",
            f"SELECT {self.pick('*', 'no')} {items} {first}",
            f"SELECT {self.pick('*', 'no')} {items} {first} FOR UPDATE {self.pick('', 'SKIP LOCKED')}",
            f"SELECT min({last}), max({last}) {items}",
            self.pick(
                f"SELECT DISTINCT {group} {items}",
                f"SELECT {group}, {self.pick('min', 'max')}({last}) {items} GROUP BY 1",
                f"SELECT DISTINCT ON ({keys[0]}) no {items} ORDER BY {', '.join(sorted_by)} {self.pick('', limit)}",
                f"SELECT no, n FROM (SELECT no, row_number() OVER (PARTITION BY {keys[0]}"
                f" ORDER BY {', '.join(sorted_by[1:])}) n {items}) s WHERE n {self.pick('= 1', '<= 2', '< 3', '= 2')}",
            ),
            self.windowed(items, keys[0], sorted_by, limit),
            f"SELECT {group}, count(*) {items} GROUP BY 1 HAVING sum(no) % 3 > 0 ORDER BY 1{orders[0]} {limit}",
            self.pick(f"UPDATE ix_item SET {change} WHERE {where} RETURNING no", f"DELETE {items} AND no % 9 = 0"),
        )

    def windowed(self, items, first, sorted_by, limit):
        """Only an order without ties gives a row's neighbours one right answer."""
        has_ties, has_groups = self.pick(True, False), self.pick(True, False)
        order = sorted_by[has_groups : has_groups + 1 if has_ties else None]
        over = f"{f'PARTITION BY {first}' * has_groups} ORDER BY {', '.join(order)}"
        frame = self.pick("", f"{'GROUPS' if has_ties else 'ROWS'} BETWEEN 1 PRECEDING AND 2 FOLLOWING")
        call = self.pick("sum(no)", "sum(no)", "cume_dist()", *["lag(no)", "lead(no, 3)"] * (not has_ties))
        rank = self.pick("rank", "dense_rank" if has_ties else "row_number")
        query = f"SELECT no, {rank}() OVER ({over}) n, {call} OVER ({over} {frame}) v {items}"
        return self.pick(f"{query} ORDER BY {', '.join(sorted_by)} {limit}", f"SELECT * FROM ({query}) s WHERE n < 4")

    def on_users(self):
        id, team = self.rng.randrange(1, 12), self.pick(0, 1, 2, "NULL")
        mail = self.pick(*(f"'{letter}{self.rng.randrange(1, 7)}'" for letter in "mmM"), "NULL")
        insert = f"INSERT INTO ix_user AS u VALUES ({self.rng.randrange(6, 200)}, {mail}, {team})"
        target = f"({', '.join(reversed(self.unique))}) {self.listed}"
        change = self.pick(f"mail = {mail}", f"team = {team}", "gone = NOT gone", f"seen = {id}")
        return self.pick(
            f"{insert} {self.pick('', 'ON CONFLICT DO NOTHING')} RETURNING id",
            f"{insert} ON CONFLICT {target} DO UPDATE SET {self.pick('seen = excluded.id', 'gone = true')} RETURNING *",
            f"UPDATE ix_user SET {change} WHERE id = {id}",
            f"SELECT id, seen FROM ix_user {self.listed or 'WHERE true'}"
            f" AND {self.pick('mail', 'lower(mail)')} = {mail}",
        )

    def statement(self):
        unsaved = "UPDATE ix_item SET state = 'held', rank = 6 - rank, note = 'own', open = true WHERE no % 5 = 1"
        if self.rng.random() < 0.2:
            return Statement(self.on_users())
        return Statement(self.on_items(), unsaved=self.pick("", "", "", unsaved))


def as_parameters(sql):
    """The values that things are compared with, which then decide whether a partial index has their rows."""
    params = []

    def parameter(match):
        params.append(match[2].strip("'"))
        return f"{match[1]}${len(params)}"

    if "ON CONFLICT" not in sql:
        sql = re.sub(
            r"\b((?:state|rank|shop|code\)?) (?:[<>=]+|LIKE|~|IS [NOT ]*DISTINCT FROM) )('[^']*'|-?\d+)",
            parameter,
            sql,
        )
    return sql, tuple(params)


def scenario(rng):
    author = Author(rng)
    unique = ", ".join(key + author.pick(*ORDERS) for key in author.unique)
    nulls = author.pick("", "NULLS NOT DISTINCT")
    return Scenario(
        "TABLE ix_item, ix_user",
        TABLES.format(rows=author.pick(30, 90, 600), unique=unique, nulls=nulls, listed=author.listed),
        tuple(author.statement() for _ in range(STATEMENTS)),
        indexes=tuple(author.create(*index) for index in author.indexes),
        contents=(
            "SELECT state, rank, open, note, sum(no), sum(price) FROM ix_item GROUP BY 1, 2, 3, 4",
            "TABLE ix_user",
        ),
        lockable="SELECT no FROM ix_item",
        parameterize=as_parameters,
        topic="indexes",
    )
