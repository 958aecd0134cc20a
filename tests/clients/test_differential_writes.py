"""Seeded writes and locking reads change and lock what a real PostgreSQL does, also when they have to wait.

SEEDS=100:200 tries more.
"""

import os
import random
import time
from dataclasses import dataclass

import psycopg
import pytest
from psycopg.pq import DiagnosticField

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:4").split(":")))
ROWS = 12


@dataclass
class Statement:
    sql: str
    # docs/sql.md: keys and closed ranges are leased whether or not their rows match, and then read.
    names_keys: bool = False
    # docs/sql.md: after a wait, it searches again if a join or subquery used what changed.
    searches_again: bool = False


class Statements:
    """No result here depends on the order of a scan, or on the value that a volatile call returns."""

    def __init__(self, rng):
        self.rng = rng
        self.names_keys = self.searches_again = False

    def pick(self, *choices):
        return self.rng.choice(choices)

    def key(self):
        return self.rng.randrange(ROWS + 1)

    def small(self):
        return self.rng.randrange(4)

    def on_row(self):
        return self.pick(
            f"j.grp = {self.small()}",
            f"j.n {self.pick('<', '>=', '<>')} {self.small()}",
            f"j.id % 3 = {self.small()}",
            f"(j.grp = {self.small()} OR j.n IS NULL)",
            f"j.n + random() < {self.small()}",
            f"clock_timestamp() + j.n * interval '1 day' < now() + interval '{self.small()} days 1 hour'",
        )

    def on_keys(self):
        self.names_keys, low = True, self.key()
        keys = self.pick(f"j.id = {low}", f"j.id IN ({low}, {self.key()})", f"j.id BETWEEN {low} AND {low + 3}")
        return self.pick(keys, f"{keys} AND {self.on_row()}")

    def on_subquery(self):
        self.searches_again = True
        return self.pick(
            f"j.grp {self.pick('IN', 'NOT IN')} (SELECT id FROM teams WHERE weight > {self.small()})",
            f"{self.pick('', 'NOT')} EXISTS (SELECT FROM teams WHERE id = j.grp AND weight < j.n)",
            f"j.n >= (SELECT max(n) - {self.small()} FROM jobs)",
            "j.n > (SELECT min(n) FROM jobs WHERE grp = j.grp)",
            f"j.id IN (SELECT id FROM jobs ORDER BY n, id LIMIT {self.small()})",
        )

    def condition(self):
        return self.pick(self.on_row, self.on_row, self.on_keys, self.on_subquery)()

    def subset(self, lock=""):
        order = self.pick("", f"ORDER BY j.id {self.pick('', 'DESC')} LIMIT {1 + self.small()}")
        return f"SELECT j.id, j.grp, j.n FROM jobs j WHERE {self.condition()} {order} {lock}"

    def value(self):
        if self.rng.random() < 0.25:
            self.searches_again = True
            return self.pick("(SELECT weight FROM teams WHERE id = j.grp)", "(SELECT count(*) FROM jobs WHERE n = j.n)")
        return self.pick("j.n + 1", "j.grp", "NULL", "DEFAULT", "j.n + floor(random())", "j.n + 0 * nextval('calls')")

    def change(self):
        return self.pick(f"n = {self.value()}", f"n = {self.value()}, grp = j.n", "(n, grp) = (j.grp, j.n)")

    def returning(self):
        return self.pick("", "RETURNING j.*", "RETURNING j.id, j.n * 2, nextval('calls') > 0")

    def lock(self):
        return self.pick("FOR UPDATE", "FOR SHARE", "FOR UPDATE SKIP LOCKED")

    def update(self):
        return f"UPDATE jobs j SET {self.change()} WHERE {self.condition()} {self.returning()}"

    def change_key(self):
        return f"UPDATE jobs j SET id = j.id + {100 * self.rng.randint(1, 50)} WHERE {self.condition()}"

    def delete(self):
        return f"DELETE FROM jobs j WHERE {self.condition()} {self.returning()}"

    def write_joined(self):
        self.searches_again = True
        write = self.pick("UPDATE jobs j SET n = j.n + t.weight FROM", "DELETE FROM jobs j USING")
        where = f"t.id = j.grp AND t.weight >= {self.small()} AND {self.on_row()}"
        return f"{write} teams t WHERE {where} RETURNING j.*, t.weight"

    def write_with(self):
        self.searches_again = True
        # A WITH query may have the name of a table, the written one included.
        name, lock = self.pick("picked", "teams", "jobs"), self.pick("", self.lock())
        write = self.pick(
            f"UPDATE jobs j SET n = p.n + 1 FROM {name} p WHERE p.id = j.id",
            f"UPDATE jobs j SET n = 7 WHERE id IN (SELECT id FROM {name})",
            f"DELETE FROM jobs j USING {name} p WHERE p.id = j.id",
            f"DELETE FROM jobs j WHERE id = (SELECT min(id) FROM {name})",
        )
        # PostgreSQL would stop locking once its outer query has enough, unless that needs every row.
        return f"WITH {name} AS MATERIALIZED ({self.subset(lock)}) {write} {self.returning()}"

    def write_with_volatile(self):
        self.searches_again = True
        return (
            f"WITH r AS (SELECT id, random() AS x FROM jobs j WHERE {self.on_row()}) UPDATE jobs j SET n = 9 "
            "FROM r a JOIN r b USING (id, x) WHERE a.id = j.id RETURNING j.id"
        )

    def claim(self):
        self.searches_again = True
        first = f"SELECT id FROM jobs j WHERE {self.on_row()} ORDER BY id LIMIT 1 {self.lock()}"
        return f"UPDATE jobs j SET {self.change()} WHERE id = ({first}) {self.returning()}"

    def insert(self):
        # A key that is being inserted is leased before it is looked at.
        self.names_keys = True
        source = self.pick(
            f"VALUES ({self.key()}, {self.small()}, (SELECT max(weight) FROM teams))",
            f"SELECT id + {self.small()}, grp, n + 1 FROM ({self.subset()}) s",
            f"WITH s AS ({self.subset()}) SELECT id + 1, n, grp FROM s",
        )
        action = self.pick(
            "ON CONFLICT DO NOTHING",
            "ON CONFLICT (id) DO UPDATE SET n = j.n + excluded.n",
            "ON CONFLICT (id) DO UPDATE SET grp = excluded.grp WHERE j.n < excluded.n",
        )
        return f"INSERT INTO jobs AS j {source} {action} {self.returning()}"

    def locking_read(self):
        return self.subset(self.lock())

    def locking_join(self):
        self.searches_again = True
        teams = self.pick("", "WITH teams AS (SELECT id, weight + 1 AS weight FROM teams) ")
        return (
            f"{teams}SELECT j.id, j.n, t.weight FROM jobs j {self.pick('', 'LEFT')} JOIN teams t ON t.id = j.grp "
            f"WHERE {self.condition()} FOR UPDATE OF j"
        )

    def locking_inside(self):
        self.searches_again = True
        inner = self.subset(self.lock())
        return self.pick(
            f"SELECT count(*), sum(n) FROM ({inner}) s",
            f"WITH jobs AS ({inner}) SELECT a.id, b.id FROM jobs a FULL JOIN jobs b ON a.n = b.grp",
            f"WITH s AS ({self.subset()}) SELECT j.* FROM jobs j WHERE j.id IN (SELECT id FROM s) FOR UPDATE",
        )

    def make(self, *kinds):
        self.names_keys = self.searches_again = False
        sql = self.rng.choice(kinds)()
        return Statement(sql, self.names_keys, self.searches_again)

    def write(self):
        return self.make(self.update, self.update, self.update, self.delete, self.insert, self.change_key)

    def any(self):
        simple = [self.update, self.update, self.delete, self.change_key, self.insert, self.locking_read]
        joined = [self.write_joined, self.write_with, self.write_with_volatile, self.claim]
        return self.make(*simple * 2, *joined, self.locking_join, self.locking_inside)


class Session:
    def __init__(self, url):
        self.db = psycopg.connect(url, autocommit=True)
        self.pid = self.db.execute("SELECT pg_backend_pid()").fetchone()[0]

    def send(self, sql):
        self.db.pgconn.send_query(sql.encode())

    def is_busy(self):
        self.db.pgconn.consume_input()
        return self.db.pgconn.is_busy()

    def receive(self):
        """The tag and the sorted rows, or the error's code."""
        deadline = time.monotonic() + 60
        while self.is_busy():
            assert time.monotonic() < deadline, "a statement hangs"
            time.sleep(0.001)
        *_, result = iter(self.db.pgconn.get_result, None)
        if state := result.error_field(DiagnosticField.SQLSTATE):
            return state.decode()
        columns = range(result.nfields)
        rows = (b"|".join(result.get_value(row, column) or b"" for column in columns) for row in range(result.ntuples))
        return result.command_status.decode(), sorted(row.decode() for row in rows)

    def run(self, sql):
        self.send(sql)
        return self.receive()


class Server:
    def __init__(self, url, seed, settings=()):
        self.a, self.b, self.watcher = self.sessions = [Session(url) for _ in range(3)]
        for setting in settings:
            for session in self.sessions:
                session.db.execute(f"SET {setting}")
        self.watcher.db.execute(
            "DROP TABLE IF EXISTS jobs, teams; DROP SEQUENCE IF EXISTS calls; CREATE SEQUENCE calls;"
            "CREATE TABLE teams (id int PRIMARY KEY, weight int); INSERT INTO teams VALUES (0, 2), (1, 0), (2, 3);"
            "CREATE TABLE jobs (id int PRIMARY KEY, grp int, n int DEFAULT 2);"
            + ("CREATE INDEX ON jobs (grp)" if seed % 2 else "")
        )

    def reset(self, rows):
        self.watcher.db.execute(f"DELETE FROM jobs; INSERT INTO jobs VALUES {rows}")

    def contents(self):
        """With what the index finds, if there is one."""
        queries = ["SELECT * FROM jobs", "SELECT id FROM jobs WHERE grp IN (0, 1, 2, 3)"]
        return [" ".join(self.watcher.run(query)[1]) for query in queries]

    def until_waiting(self, session):
        """Returns once the session has its answer, or keeps waiting for a lock."""
        waits = f"SELECT 1 FROM pg_stat_activity WHERE pid = {session.pid} AND wait_event_type = 'Lock'"
        seen = 0
        # A lease that is granted at once also shows as a wait, for a moment.
        while session.is_busy() and seen < 5:
            seen = seen + 1 if self.watcher.run(waits)[1] else 0
            time.sleep(0.01 if seen else 0.001)

    def alone(self, rows, sql):
        """What the statement answers, how often it calls nextval, what it leaves, and the rows that it locks."""
        self.reset(rows)
        before = self.a.db.execute("SELECT nextval('calls')").fetchone()[0]
        every = self.b.run("SELECT id FROM jobs")[1]
        self.a.run("BEGIN")
        answer = self.a.run(sql)
        free = self.b.run("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")[1]
        self.a.run("COMMIT")
        calls = self.a.db.execute("SELECT nextval('calls')").fetchone()[0] - before
        return (answer, calls, self.contents()), set(every) - set(free)

    def behind(self, rows, first, ending, level, second, at_once=True):
        """Runs `second` while the transaction of `first` is open, or else straight after it."""
        self.reset(rows)
        self.a.run("BEGIN")
        self.a.run(first)
        if not at_once:
            self.a.run(ending)
        self.b.run(f"BEGIN ISOLATION LEVEL {level}")
        self.b.send(second)
        if at_once:
            self.until_waiting(self.b)
            self.a.run(ending)
        answer = self.b.receive()
        self.b.run("COMMIT")
        return answer, self.contents()


@pytest.fixture
def servers(url, postgres_url, seed):
    # So few rows would otherwise be left to one worker.
    both = Server(url, seed, [f"leasegrid.workers = {3 * (seed // 2 % 2)}"]), Server(postgres_url, seed)
    yield both
    for server in both:
        server.a.db.close()
        server.b.db.close()
        server.watcher.db.execute("DROP TABLE jobs, teams; DROP SEQUENCE calls")
        server.watcher.db.close()


def random_rows(rng):
    keys = rng.sample(range(ROWS + 1), ROWS - 2)
    return ", ".join(f"({key}, {rng.randrange(4)}, {rng.choice([0, 1, 2, 3, 3, 'NULL'])})" for key in keys)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_statement_changes_and_locks_the_same_rows(servers, seed):
    rng, differences, locking = random.Random(seed), [], 0
    for _ in range(100):
        rows, statement = random_rows(rng), Statements(rng).any()
        (found, locked), (expected, needed) = (server.alone(rows, statement.sql) for server in servers)
        locking += bool(needed)
        if found != expected or not (locked >= needed if statement.names_keys else locked == needed):
            differences.append(
                f"{statement.sql}\n     on {rows}\n     is {found} {locked}\n    not {expected} {needed}"
            )
    assert not differences, "\n".join(differences)
    assert locking > 50, "too few statements find a row"


@pytest.mark.parametrize("seed", SEEDS)
def test_a_statement_that_waits_ends_the_same(servers, seed):
    (ours, theirs), rng, differences, raced = servers, random.Random(seed), [], 0
    for _ in range(60):
        rows, first, second = random_rows(rng), Statements(rng).write(), Statements(rng).any()
        if first.names_keys and "SKIP LOCKED" in second.sql:
            continue  # It would rightly skip the keys that only we lease.
        ending = rng.choice(["COMMIT"] * 5 + ["ROLLBACK"])
        level = rng.choice(["READ COMMITTED"] * 3 + ["REPEATABLE READ"])
        race = rows, first.sql, ending, level, second.sql
        found, allowed, afterwards = ours.behind(*race), [theirs.behind(*race)], theirs.behind(*race, at_once=False)
        raced += afterwards not in allowed
        if level == "READ COMMITTED" and (second.names_keys or second.searches_again):
            allowed.append(afterwards)
        if found not in allowed:
            differences.append(f"{race}\n     is {found}\n    not {allowed}")
    assert not differences, "\n".join(differences)
    assert raced > 3, "too few statements meet"


@pytest.mark.parametrize("seed", SEEDS)
def test_of_two_that_wait_for_each_other_one_fails_and_the_other_is_whole(servers, seed):
    (ours, theirs), rng = servers, random.Random(seed)
    rows = ", ".join(f"({key}, {key % 2}, {key})" for key in range(ROWS))

    def touching(group):
        where = rng.choice([f"id = {group}", f"grp = {group}", f"grp = (SELECT id FROM teams WHERE id = {group})"])
        return rng.choice(
            [
                f"UPDATE jobs SET n = n * 2 + {rng.randrange(9)} WHERE {where} RETURNING *",
                f"WITH s AS (SELECT id FROM jobs WHERE {where} FOR UPDATE) SELECT count(*) FROM s",
                f"INSERT INTO jobs SELECT * FROM jobs WHERE {where} ON CONFLICT (id) DO UPDATE SET n = jobs.n + 1",
                f"DELETE FROM jobs WHERE {where} RETURNING id",
            ]
        )

    for _ in range(5):
        scripts = {ours.a: (touching(0), touching(1)), ours.b: (touching(1), touching(0))}
        for server in servers:
            server.reset(rows)
        for session, (own, _) in scripts.items():
            session.run(f"BEGIN; {own}")
        for session, (_, other) in scripts.items():
            session.send(other)
            ours.until_waiting(session)
        answers = {session: session.receive() for session in scripts}
        survivors = [session for session, answer in answers.items() if answer != "40P01"]
        for session in scripts:
            session.run("COMMIT")
        assert len(survivors) == 1, (list(scripts.values()), list(answers.values()))
        script = "; ".join(scripts[survivors[0]])
        assert (answers[survivors[0]], ours.contents()) == (theirs.a.run(script), theirs.contents()), script
