"""Makes up turns of three connections that want the same rows, in every lock mode and under foreign keys.

PostgreSQL judges them: see `referee.py`. Any list of turns is a case, so one shrinks by dropping turns.
"""

import random
from dataclasses import dataclass, replace
from itertools import count

IDS = (1, 2, 3, 4)
MODES = ("UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE")
ACTIONS = ("NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL")
# Only a table that is referred to has all four lock modes. A shrunk cluster takes a delete of `e` for a load.
TABLES = """
    CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE, n int);
    CREATE TABLE c (id int PRIMARY KEY, code int REFERENCES p ({}) ON DELETE {} ON UPDATE {}, n int);
    CREATE TABLE g (id int PRIMARY KEY REFERENCES c);
    CREATE TABLE e (id int PRIMARY KEY, code int UNIQUE, n int)"""
ROWS = """
    DELETE FROM c; DELETE FROM p; DELETE FROM e;
    INSERT INTO p SELECT id, id, id FROM generate_series(1, 4) id;
    INSERT INTO c VALUES (1, 1, 1), (2, 1, 2), (3, 2, 3), (4, NULL, 4)"""
MANY_ROWS = "INSERT INTO e SELECT id, 2 * id, id FROM generate_series(1, 40) id"


@dataclass(frozen=True)
class Turn:
    # `{rows}` stands for a condition that picks `ids`.
    sql: str
    table: str = ""
    ids: tuple = ()
    client: str = ""
    # What those that it waits for do next.
    release: str = "COMMIT"


@dataclass(frozen=True)
class Contest:
    tables: str
    rows: str
    turns: tuple


class Author:
    def __init__(self, seed):
        self.random, self.fresh = random.Random(seed), count(100)
        self.hot, self.referred_to = self.pick(*IDS), self.pick("id", "code")
        kinds = [self.lock, self.lock, self.update, self.delete, self.insert, self.merge, self.copy, self.derive]
        # Each leaves some things out, so that the rest meet more often.
        self.kinds = [self.lock, self.update, *self.random.sample(kinds, 3), *[self.take_value] * self.pick(0, 0, 3)]

    def contest(self):
        tables = TABLES.format(self.referred_to, self.pick(*ACTIONS), self.pick(*ACTIONS))
        lives, turns, client = {client: self.life() for client in "abc"}, [], "a"
        for _ in range(50):
            client = self.pick(client, *"abc")
            release = self.pick("COMMIT", "COMMIT", "COMMIT", "ROLLBACK", "ROLLBACK TO s")
            turns.append(replace(next(lives[client]), client=client, release=release))
        return Contest(tables, ROWS + f"; {MANY_ROWS}" * (self.take_value in self.kinds), tuple(turns))

    def pick(self, *choices):
        return self.random.choice(choices)

    def rows(self, most=3):
        ids = {self.pick(self.hot, *IDS) for _ in range(self.pick(1, most))}
        return self.pick("p", "p", "c"), tuple(sorted(ids))

    def life(self):
        while True:
            if not (habit := self.pick(None, None, self.work, self.sweep, self.walk, self.hold)):
                yield self.pick(*self.kinds)()
                continue
            yield Turn("BEGIN")
            yield from habit()
            yield Turn(self.pick("COMMIT", "COMMIT", "ROLLBACK"))

    def work(self):
        for _ in range(self.random.randint(1, 3)):
            turn = self.pick(*self.kinds)()
            yield from self.pick([turn], [turn], [Turn("SAVEPOINT s"), turn], [turn, Turn("ROLLBACK TO s")])

    def sweep(self):
        yield from [Turn("DELETE FROM e WHERE id < 50")] * (self.take_value in self.kinds)
        yield from self.work()

    def walk(self):
        where, mode = self.pick("true", "n % 2 = 0", "code < 9"), self.pick(*MODES, "KEY SHARE", "KEY SHARE")
        yield Turn(f"DECLARE w CURSOR FOR SELECT * FROM {self.rows()[0]} WHERE {where} ORDER BY id FOR {mode}")
        yield from (Turn("FETCH 1 FROM w"), Turn("FETCH 1 FROM w"), Turn("FETCH ALL FROM w"))

    def hold(self):
        """It writes rows that it has taken first."""
        table, ids = self.rows()
        lock = Turn(f"SELECT * FROM {table} WHERE {{rows}} ORDER BY id FOR {self.pick('UPDATE', *MODES)}", table, ids)
        lease = Turn(f"SELECT count(lease_acquire('{table}', {ids[0]}, ttl => '1 hour')) * 0", table, ids[:1])
        yield self.pick(lock, lock, lock, lease, lease, Turn(f"LOCK TABLE {table} IN EXCLUSIVE MODE"))
        yield Turn(f"UPDATE {table} SET n = n + 1 WHERE {{rows}}", table, ids)
        yield from self.pick((), self.work())

    def lock(self):
        (table, ids), wait = self.rows(), self.pick("", "", "", " NOWAIT", " SKIP LOCKED")
        where = self.pick("{rows}", "{rows}", "n % 2 = 0", "true")
        one = f"SELECT * FROM {table} WHERE {where} ORDER BY id{self.pick('', '', ' LIMIT 1')}"
        both = f"SELECT * FROM p JOIN c USING (id) WHERE id + 0 = {ids[0]}"
        return Turn(f"{self.pick(one, one, one, both)} FOR {self.pick(*MODES)} OF {table}{wait}", table, ids)

    def update(self):
        table, ids = self.rows()
        code = self.pick("code + 10", "code") if table == "p" else self.pick(*IDS, "NULL")
        change, where = self.pick("n = n + 1", "n = n + 1", f"code = {code}"), self.pick("{rows}", "{rows}", "n < 3")
        return Turn(f"UPDATE {table} SET {change} WHERE {where}", table, ids)

    def delete(self):
        table, ids = self.rows(most=1)
        return Turn(f"DELETE FROM {table} WHERE {{rows}}", table, ids)

    def insert(self):
        table, ids = self.rows(most=1)
        id = self.pick(*ids, next(self.fresh))
        code = self.pick(*IDS) if table == "c" else next(self.fresh)
        clause = self.pick("", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO UPDATE SET n = r.n + 1")
        return Turn(f"INSERT INTO {table} AS r VALUES ({id}, {code}, 9){clause}", table, (id,))

    def merge(self):
        (table, ids), id = self.rows(most=1), next(self.fresh)
        return Turn(
            f"MERGE INTO {table} t USING (VALUES ({ids[0]})) s (id) ON t.id = s.id"
            f" WHEN MATCHED THEN {self.pick('UPDATE SET n = n + 1', 'UPDATE SET n = n + 1', 'DELETE')}"
            f" WHEN NOT MATCHED THEN INSERT VALUES ({id}, NULL, 9)"
        )

    def copy(self):
        """Its rows are in a comment at its end."""
        parent = self.pick(self.hot, *IDS)
        rows = "".join(f"{next(self.fresh)},{parent},9\n" for _ in range(self.pick(1, 3)))
        return Turn(f"COPY c FROM STDIN (FORMAT csv) /*{rows}*/")

    def derive(self):
        """A write of what it has read under a lock."""
        table, ids = self.rows()
        source = f"(SELECT * FROM {table} WHERE {{rows}} FOR {self.pick(*MODES)}) s"
        return Turn(f"UPDATE {table} t SET n = s.n + 1 FROM {source} WHERE t.id = s.id", table, ids)

    def take_value(self):
        clause = self.pick("", " ON CONFLICT DO NOTHING", " ON CONFLICT (code) DO UPDATE SET n = 0")
        return Turn(f"INSERT INTO e VALUES ({next(self.fresh)}, {self.pick(6, 7, 8, 10)}, 9){clause}")


def simpler(contest):
    turns, size = contest.turns, len(contest.turns) // 2
    while size:
        for start in range(0, len(turns), size):
            yield replace(contest, turns=turns[:start] + turns[start + size :])
        size //= 2
