"""Plays a contest on PostgreSQL and on a cluster, turn by turn. Both must wait for the same clients, and answer alike.

Whoever is waited for ends or goes back at once. So there is never a second waiter to race with, nor a deadlock.
"""

import re
import time
from collections import Counter
from contextlib import ExitStack, closing
from dataclasses import dataclass, field

import psycopg

from .player import PATIENCE, Connection, brief
from .rivals import IDS
from .search import Mismatch

# Only a wait for a lock takes this long.
LONGEST_ANSWER = 15
# Time for an answer that should not come.
GLANCE = 0.04


class Differs(Exception):
    """With what was expected, and what came."""


@dataclass
class Block:
    """What a client's open transaction has done."""

    words: set = field(default_factory=set)
    lease: tuple | None = None
    may_hold_children: bool = False
    wrote_children: bool = False


def parent_event(sql):
    if re.match("DELETE FROM p|MERGE INTO p .* DELETE", sql):
        return "DELETE"
    return "UPDATE" if sql.startswith("UPDATE p SET code") else None


def writes_children(sql):
    return bool(re.match("(UPDATE|INSERT INTO|MERGE INTO|COPY) c", sql) or parent_event(sql))


class Server:
    def __init__(self, urls, schema):
        self.urls, self.schema, self.tables = urls, schema, None
        self.db = psycopg.connect(urls[0], autocommit=True, prepare_threshold=None)
        self.db.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")

    def open(self, contest, stack):
        if self.tables != contest.tables:
            self.db.execute(f"DROP TABLE IF EXISTS p, c, g, e; {contest.tables}")
            self.tables = contest.tables
        self.db.execute(contest.rows)
        urls = [self.urls[at % len(self.urls)] for at in (1, 2, 3)]
        self.clients = {name: stack.enter_context(closing(Connection(urls.pop()))) for name in "abc"}
        stack.callback(self.clear)
        for client in self.clients.values():
            client.db.execute(f"SET search_path = {self.schema}")

    def clear(self):
        for client in self.clients.values():
            client.cancel(self.db)
        for client in self.clients.values():
            client.db.execute("ROLLBACK")

    def contents(self):
        return [str(row) for table in "pce" for row in self.db.execute(f"SELECT * FROM {table} ORDER BY id")]


class Referee:
    def __init__(self, postgres_url, urls, name):
        self.theirs, self.ours = Server([postgres_url], f"rivals_{name}"), Server(urls, f"rivals_{name}")
        self.counts = Counter()

    def check(self, contest):
        self.blocks, self.log = {}, [f"a> {contest.tables.strip()}", f"a> {contest.rows.strip()}"]
        try:
            with ExitStack() as stack:
                stack.callback(
                    self.ours.db.execute, "SELECT lease_revoke_range('p', 0, 9), lease_revoke_range('c', 0, 9)"
                )
                for server in self.theirs, self.ours:
                    server.open(contest, stack)
                for turn in contest.turns:
                    self.take(turn)
            self.compare(self.theirs.contents(), self.ours.contents())
        except Differs as differs:
            expected, got = differs.args
            return Mismatch((brief(expected), brief(got)), "\n".join([*self.log, f"# But it got {got}"]))

    def compare(self, expected, got):
        self.log += expected
        if got != expected:
            raise Differs(expected, got)

    def take(self, turn):
        ids = ", ".join(map(str, turn.ids))
        saved = ids and self.theirs.db.execute(f"SELECT FROM {turn.table} WHERE id IN ({ids})").rowcount
        are_saved = saved == len(turn.ids)
        if not self.is_comparable(turn, are_saved):
            return
        # By its key, it would also lease a row that is not there.
        sql = reference = turn.sql.replace("{rows}", f"id{' + 0' * (not are_saved)} IN ({ids})")
        if "lease_acquire" in sql:
            reference = f"SELECT count(*) * 0 FROM (SELECT FROM {turn.table} WHERE id = {ids} FOR NO KEY UPDATE) s"
            self.blocks[turn.client].lease = turn.table, turn.ids
        lines, has_waited = self.say(turn.client, sql, reference, turn.release)
        if block := self.blocks.get(turn.client):
            if brief(lines).startswith("ERROR"):
                # PostgreSQL has freed its latest locks already.
                self.say(turn.client, "ROLLBACK TO s" if "SAVEPOINT" in block.words else "ROLLBACK")
            elif has_waited:
                # It may have leased the key of a row that was deleted meanwhile.
                self.say(turn.client, "COMMIT")

    def is_comparable(self, turn, are_saved):
        """Leaves out what makes no sense here, and the differences that docs/sql.md and docs/foreign-keys.md list."""
        block, word = self.blocks.get(turn.client), turn.sql.split()[0]
        others = [other for other in self.blocks.values() if other is not block]
        if any("LOCK" in other.words for other in others) and (
            word == "DECLARE" or turn.sql.endswith(("NOWAIT", "LOCKED"))
        ):
            return False
        if block and block.wrote_children and writes_children(turn.sql) and others:
            # PostgreSQL locks a row's parent again when a transaction writes that row a second time.
            return False
        if event := parent_event(turn.sql):
            # A check waits for any holder of a child that it finds, and for nobody if it finds none.
            only_checks = re.search(f"ON {event} (NO ACTION|RESTRICT)", self.ours.tables)
            if any(other.may_hold_children and (only_checks or "LOCK" in other.words) for other in others):
                return False
        if "lease_acquire" in turn.sql:
            return block and block.words == {"BEGIN"} and are_saved
        if word == "INSERT" and set(turn.ids) & set(IDS):
            if "CONFLICT" not in turn.sql and others:
                # A duplicate waits for a row that is only locked.
                return False
            # A key that is filled again starts a waiter afresh, and a lease counts as a write.
            is_refill = block and block.words & {"DELETE", "MERGE"} or any("DECLARE" in own.words for own in others)
            return are_saved and not is_refill and all(other.lease != (turn.table, turn.ids) for other in others)
        return {
            "BEGIN": not block,
            "LOCK": block and block.words == {"BEGIN"} and not others,
            "DECLARE": block and block.words == {"BEGIN"},
            "FETCH": block and "DECLARE" in block.words,
            "ROLLBACK": block and (turn.sql == word or "SAVEPOINT" in block.words),
            "COMMIT": block,
            "SAVEPOINT": block,
        }.get(word, True)

    def say(self, name, sql, reference=None, release=None):
        """Returns the answer, and whether it had to wait."""
        theirs, ours, has_waited = self.theirs.clients[name], self.ours.clients[name], False
        self.log.append(f"{name}> {sql}")
        theirs.send_text(reference or sql)
        ours.send_text(sql)
        while blocker := self.blocker_of(theirs):
            self.compare(["WAITS"], ours.answer(GLANCE) or ours.outcome(self.ours.db, 0))
            can_go_back = "SAVEPOINT" in self.blocks[blocker].words and not has_waited
            self.say(blocker, release if release != "ROLLBACK TO s" or can_go_back else "COMMIT")
            self.log.append(f"{name} resumes")
            has_waited = True
        got = ours.answer(LONGEST_ANSWER)
        self.compare(theirs.lines, ["WAITS"] if got is None else got)
        self.counts.update(["turns", brief(got), *["waits"] * has_waited])
        if sql in ("COMMIT", "ROLLBACK"):
            if self.blocks.pop(name).lease:
                ours.db.execute("SELECT lease_release()")
        elif sql == "BEGIN" or name in self.blocks:
            block = self.blocks.setdefault(name, Block())
            block.words.add(sql.split()[0])
            block.wrote_children |= writes_children(sql)
            block.may_hold_children |= bool(re.search(r"\bc\b", sql) or parent_event(sql))
        return got, has_waited

    def blocker_of(self, client):
        """In PostgreSQL. None once it has its answer."""
        deadline = time.monotonic() + PATIENCE
        while client.answer(0.003) is None:
            assert time.monotonic() < deadline, "PostgreSQL gave no answer"
            (pids,) = self.theirs.db.execute(f"SELECT pg_blocking_pids({client.pid})").fetchone()
            for name in sorted(self.blocks):
                if self.theirs.clients[name].pid in pids:
                    return name
