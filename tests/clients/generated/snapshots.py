"""Plays two blocks at REPEATABLE READ beside a writer of single statements, on PostgreSQL and on a cluster.

The cluster may be stricter: a story ends without complaint at a `40001` or a wait that only the cluster has. But it
must never accept what PostgreSQL refuses, nor answer otherwise.
"""

import random
from collections import Counter
from dataclasses import dataclass, replace

import psycopg

from .search import Mismatch

ACTIONS = ["CASCADE", "SET NULL", "NO ACTION", "NO ACTION DEFERRABLE INITIALLY DEFERRED"]
TABLES = """CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE, n int);
CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p {}, u int REFERENCES p (u) {}, n int); CREATE INDEX ON c (p)"""
ROWS = """DELETE FROM c; DELETE FROM p; INSERT INTO p VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0);
INSERT INTO c VALUES (1, 1, NULL, 0), (2, NULL, 2, 0)"""
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
ENDING = (("a", "COMMIT"), ("b", "COMMIT"), ("c", "TABLE p"), ("c", "TABLE c"))
# A statement that would wait fails with this instead.
WAITS = "ERROR 55P03"
STRICTER = ("ERROR 40001", "ERROR 40P01", WAITS)


@dataclass(frozen=True)
class Story:
    tables: str
    steps: tuple


def statement(dice):
    k, j, u, v = dice.randint(1, 4), dice.randint(1, 4), dice.randint(1, 4), dice.randint(1, 5)
    by_id = [f"id = {k}", f"id = {k}", f"id BETWEEN {k} AND {k + 1}", "n = 0", f"id IN ({k}, {j})"]
    p, c = dice.choice([*by_id, f"u = {u}"]), dice.choice([*by_id, f"p = {u}"])
    lock = dice.choice(["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"])
    arbiter, condition = dice.choice(["(id)", "(u)"]), dice.choice(["", "WHERE p.n > 0"])
    return dice.choice(
        [
            "SELECT * FROM p ORDER BY id",
            "SELECT * FROM c ORDER BY id",
            f"SELECT * FROM p WHERE {p} ORDER BY id",
            f"SELECT * FROM c WHERE {c} ORDER BY id",
            f"SELECT u FROM p WHERE u >= {u} ORDER BY u LIMIT 2",
            "SELECT * FROM p JOIN c ON c.p = p.id ORDER BY c.id",
            f"SELECT * FROM p WHERE {p} ORDER BY id FOR {lock}",
            f"SELECT * FROM c WHERE {c} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
            f"INSERT INTO p VALUES ({k}, {u}, 7)",
            f"INSERT INTO c VALUES ({k}, {j}, NULL, 7)",
            f"INSERT INTO c VALUES ({k}, NULL, {u}, 7)",
            f"INSERT INTO p VALUES ({k}, {u}, 8) ON CONFLICT {dice.choice(['', '(id)', '(u)'])} DO NOTHING RETURNING *",
            f"INSERT INTO p VALUES ({k}, {u}, 8), ({j}, {v}, 8) ON CONFLICT DO NOTHING RETURNING *",
            f"INSERT INTO c VALUES ({k}, {j}, NULL, 8) ON CONFLICT DO NOTHING RETURNING *",
            f"INSERT INTO p VALUES ({k}, {u}, 9) ON CONFLICT {arbiter}"
            f" DO UPDATE SET n = p.n + 1 {condition} RETURNING *",
            f"UPDATE p SET n = n + 1 WHERE {p} RETURNING *",
            f"UPDATE c SET n = n + 1 WHERE {c} RETURNING *",
            f"UPDATE p SET n = n WHERE {p}",
            f"UPDATE p SET u = {v} WHERE id = {k}",
            f"UPDATE p SET id = {j} WHERE id = {k}",
            f"UPDATE c SET p = {j} WHERE id = {k}",
            f"UPDATE c SET id = {j} WHERE id = {k}",
            f"DELETE FROM p WHERE {p} RETURNING *",
            f"DELETE FROM c WHERE {c} RETURNING *",
            f"DELETE FROM c WHERE {c}",
            f"UPDATE p SET n = p.n + c.n + 1 FROM c WHERE c.id = p.id AND c.id = {k}",
            f"DELETE FROM p WHERE NOT EXISTS (SELECT FROM c WHERE c.p = p.id) AND id = {k}",
            f"MERGE INTO p USING (VALUES ({k})) v (k) ON id = k WHEN MATCHED AND n > 0 THEN DELETE"
            f" WHEN MATCHED THEN UPDATE SET n = 5 WHEN NOT MATCHED THEN INSERT VALUES (k, {u}, 6)",
        ]
    )


def tables(*actions):
    return TABLES.format(*(f"ON UPDATE {action.split(' DEFERRABLE')[0]} ON DELETE {action}" for action in actions))


def story(seed):
    dice, steps = random.Random(seed), []
    for name in dice.choices("aaabbccc", k=dice.randint(5, 14)):
        is_savepoint = name != "c" and dice.random() < 0.06
        steps.append((name, dice.choice(["SAVEPOINT s", "ROLLBACK TO s"]) if is_savepoint else statement(dice)))
    # Neighbouring seeds share their tables, which are slow to make.
    return Story(tables(*random.Random(seed // 40).choices(ACTIONS, k=2)), tuple(steps))


def simpler(story):
    for at in reversed(range(len(story.steps))):
        yield replace(story, steps=story.steps[:at] + story.steps[at + 1 :])


class Server:
    def __init__(self, urls, schema):
        self.tables, self.clients = None, {}
        for at, name in enumerate("abcz"):
            self.clients[name] = psycopg.connect(urls[at % len(urls)], autocommit=True, prepare_threshold=None)
            patience = "20s" if name == "z" else "60ms"
            self.clients[name].execute(f"SET search_path = {schema}; SET lock_timeout = '{patience}'")
        self.clients["z"].execute(f"CREATE SCHEMA {schema}")

    def ask(self, name, sql):
        try:
            cursor = self.clients[name].execute(sql)
            return str(sorted(cursor.fetchall(), key=str) if cursor.description else cursor.statusmessage)
        except psycopg.Error as error:
            return f"ERROR {error.sqlstate}"

    def begin(self, story):
        for name in "ab":
            self.clients[name].execute("ROLLBACK")
        if self.tables != story.tables:
            self.clients["z"].execute(f"DROP TABLE IF EXISTS c, p; {story.tables}")
            self.tables = story.tables
        self.clients["z"].execute(ROWS)
        for name in "ab":
            self.clients[name].execute(BEGIN)


class Judge:
    def __init__(self, postgres_url, urls, name):
        self.servers = [Server(own, f"snapshots_{name}") for own in ([postgres_url], urls)]
        self.counts = Counter()

    def ask(self, name, sql):
        return [server.ask(name, sql) for server in self.servers]

    def check(self, story):
        for server in self.servers:
            server.begin(story)
        log = [f"c> {story.tables}", f"c> {ROWS}", f"a> {BEGIN}", f"b> {BEGIN}"]
        for name, sql in story.steps + ENDING:
            # A statement that fails on both is undone, so that its block can go on.
            is_guarded = name != "c" and sql.split()[0] not in ("SAVEPOINT", "ROLLBACK", "COMMIT")
            if is_guarded:
                self.ask(name, "SAVEPOINT g")
            theirs, ours = self.ask(name, sql)
            log += [f"{name}> {sql}", theirs]
            self.counts["statements"] += 1
            failed = [answer.startswith("ERROR") for answer in (theirs, ours)]
            # At READ COMMITTED, a row whose writer keeps its unique value is skipped whether or not that commits.
            skips_at_once = name == "c" and "DO NOTHING" in sql and theirs == WAITS and not failed[1]
            if ours in STRICTER and not failed[0] or skips_at_once:
                self.counts["cut short"] += 1
                return None
            if theirs != ours and not all(failed):
                return Mismatch((theirs if failed[0] else "rows",), "\n".join([*log, f"# But it got {ours}"]))
            if is_guarded:
                self.ask(name, "ROLLBACK TO g" if failed[0] else "RELEASE g")
        self.counts["whole"] += 1
