"""Large and small writes of the same indexed rows, with savepoints. `check_cells.py` replays them exactly.

Each client owns one column of a table's fixed rows, and some further rows that lie between those. So what it reads of
them follows from its own statements alone. The nodes' thresholds are shrunk, which makes most statements loads.
"""

import itertools
import time
from collections.abc import Iterator
from typing import Any

import psycopg
from client import Client
from record import Op

TABLES, OWNERS, TOP = 2, 3, 2000
FIXED = range(0, TOP, 10)
LEVELS = ["READ COMMITTED"] * 4 + ["REPEATABLE READ", "SERIALIZABLE"]
SCHEMA = [
    f"""CREATE TABLE cells{n} (id int PRIMARY KEY, owner int, code int UNIQUE, step int DEFAULT 0,
        {", ".join(f"c{owner} int DEFAULT 0" for owner in range(OWNERS))});
    CREATE INDEX ON cells{n} (c0); CREATE INDEX ON cells{n} (c1) INCLUDE (owner);
    INSERT INTO cells{n} (id, owner, code, step) SELECT g, -1, -g - 1, 1 FROM generate_series(0, {TOP - 1}, 10) g"""
    for n in range(TABLES)
]
SPAN, SERIES = "id >= {low} AND id < {high}", f"generate_series(0, {TOP}, 10) g"
CHANGES = [  # what each does to the client's cells, and whether its count of rows is of those alone
    ("bump", False, f"UPDATE {{t}} SET {{c}} = {{c}} + step WHERE {SPAN}"),
    ("bump", True, f"UPDATE {{t}} SET {{c}} = {{c}} + 1 WHERE {SPAN} AND owner = -1"),
    ("bump", True, f"UPDATE {{t}} SET {{c}} = {{c}} + 1 FROM {SERIES} WHERE id = g AND {SPAN}"),
    (
        "bump",
        True,
        f"MERGE INTO {{t}} USING {SERIES} ON id = g AND {SPAN} WHEN MATCHED THEN UPDATE SET {{c}} = {{c}} + 1",
    ),
    ("bump", True, "UPDATE {t} SET {c} = {c} + 1 WHERE code < -{low} AND code >= -{high}"),
    (
        "bump",
        True,
        f"""INSERT INTO {{t}} (id, owner, code) SELECT id, owner, code FROM {{t}} WHERE {SPAN} AND owner = -1
        ORDER BY id ON CONFLICT (id) DO UPDATE SET {{c}} = {{t}}.{{c}} + 1""",
    ),
    ("delete", True, f"DELETE FROM {{t}} WHERE {SPAN} AND owner = {{owner}}"),
    ("delete", True, f"DELETE FROM {{t}} WHERE {SPAN} AND mod(id, 10) = 1 + {{owner}}"),
    ("move", True, f"UPDATE {{t}} SET id = id + 10 WHERE {SPAN} AND owner = {{owner}}"),
    ("recode", True, f"UPDATE {{t}} SET code = code + 1 WHERE {SPAN} AND owner = {{owner}}"),
]
seats = itertools.count()


class Owner:
    def __init__(self, client: Client) -> None:
        table, self.owner = divmod(next(seats), OWNERS)
        self.client, self.random, self.table = client, client.random, f"cells{table}"

    def insert(self) -> dict[str, Any]:
        """Each owner's keys end in a digit of its own."""
        keys = self.random.sample(range(1 + self.owner, TOP, 10), self.random.choice([1, 3, 8, 25]))
        rows = list(zip(keys, self.random.sample(range(100_000), len(keys)), strict=True))
        return {"do": "insert", "rows": rows}

    def write(self, op: Op) -> None:
        """A step is noted before it is sent, since a lone statement may be saved with no answer."""
        assert self.client.connection
        cursor, target = self.client.connection.cursor(), f"{self.table} (id, code, owner)"
        if self.random.random() < 0.35:
            op["steps"].append(step := self.insert())
            rows = [(*row, self.owner) for row in step["rows"]]
            if self.random.random() < 0.5:
                with cursor.copy(f"COPY {target} FROM STDIN".encode()) as copy:
                    copy.write("".join("\t".join(map(str, row)) + "\n" for row in rows))
            else:
                cursor.execute(f"INSERT INTO {target} SELECT * FROM (VALUES {str(rows)[1:-1]}) v".encode())
            step["count"] = cursor.rowcount
            return
        do, counted, statement = self.random.choice(CHANGES)
        low = self.random.randrange(TOP)
        low, high = self.random.choice([(low, low + 30), (low, low + 300), (low, low + 900), (0, 10**7)])
        op["steps"].append(step := {"do": do, "low": low, "high": high})
        cursor.execute(statement.format(t=self.table, c=f"c{self.owner}", owner=self.owner, **step).encode())
        if counted:
            step["count"] = cursor.rowcount

    def look(self, op: Op) -> None:
        """Reads all its cells: from the table, or in the order of an index."""
        column = self.random.choice(["id", "code", f"c{self.owner}"])
        rows = self.client.sql(
            f"""SELECT id, CASE WHEN owner < 0 THEN c{self.owner} ELSE code END FROM {self.table}
            WHERE owner IN (-1, {self.owner}) AND {column} > -100000 ORDER BY {column} LIMIT 5000"""
        )
        op["steps"].append({"do": "look", "rows": rows, "by": column})

    def attempt(self, op: Op) -> None:
        """Writes under a savepoint, and may go back to it."""
        before, keep = len(op["steps"]), self.random.random() < 0.5
        self.client.sql("SAVEPOINT s")
        try:
            self.write(op)
        except psycopg.errors.UniqueViolation:
            keep = False
        if not keep:
            op["steps"][before]["undone"] = True
        self.client.sql("RELEASE s" if keep else "ROLLBACK TO s")

    def turn(self) -> Op:
        with self.client.op("cells", seat=f"{self.table} {self.owner}", steps=[], expected=["23505"]) as op:
            if self.random.random() < 0.35:
                op.committing()
                self.write(op)
            else:
                self.client.sql(f"BEGIN ISOLATION LEVEL {self.random.choice(LEVELS)}")
                for step in self.random.choices([self.look, self.attempt, self.write], k=self.random.randint(1, 4)):
                    step(op)
                self.client.commit(op)
        return op

    def review(self, settle: bool) -> Op:
        with self.client.op("cells", seat=f"{self.table} {self.owner}", steps=[]) as op:
            if settle:
                self.client.sql(f"BEGIN; LOCK TABLE {self.table}; COMMIT")
            self.look(op)
        return op


def owner(client: Client) -> Iterator[None]:
    """After an unknown outcome it waits until that is settled, so that its transactions keep their order."""
    me = Owner(client)
    while True:
        op = me.turn()
        unsure = op.may_be_saved and not op.ok
        time.sleep(4 if unsure else 0)
        while not me.review(unsure).ok:
            yield
        yield


def tinkerer(client: Client) -> Iterator[None]:
    """Rebuilds indexes and copies tables, which changes no cell."""
    changes = ["REINDEX TABLE {0}", "CREATE INDEX IF NOT EXISTS {0}_last ON {0} (c2)", "DROP INDEX IF EXISTS {0}_last"]
    changes += [f"ALTER TABLE {{0}} ALTER step TYPE {name}" for name in ("int", "bigint")]
    while True:
        with client.op("tinker", statement=client.random.choice(changes)) as op:
            client.sql(op["statement"].format(f"cells{client.random.randrange(TABLES)}"))
        time.sleep(2)
        yield
