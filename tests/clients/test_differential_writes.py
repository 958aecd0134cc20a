"""Seeded writes and locking reads that have to wait for each other end as they do in a real PostgreSQL."""

import random
import time

import psycopg
import pytest
from generated.search import seeds
from generated.topics.writes import CONTENTS, ROWS, TABLES, Statements, random_rows
from psycopg.pq import DiagnosticField

SEEDS = seeds(4)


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
            "DROP TABLE IF EXISTS jobs, teams; DROP SEQUENCE IF EXISTS calls;"
            + TABLES
            + ("CREATE INDEX ON jobs (grp)" if seed % 2 else "")
        )

    def reset(self, rows):
        self.watcher.db.execute(f"DELETE FROM jobs; INSERT INTO jobs VALUES {rows}")

    def contents(self):
        return [" ".join(self.watcher.run(query)[1]) for query in CONTENTS]

    def until_waiting(self, session):
        """Returns once the session has its answer, or another is in its way."""
        waits = f"SELECT 1 WHERE cardinality(pg_blocking_pids({session.pid})) > 0"
        while session.is_busy() and not self.watcher.run(waits)[1]:
            time.sleep(0.001)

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
