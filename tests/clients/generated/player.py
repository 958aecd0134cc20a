"""Plays a story on a cluster, and compares each answer with the model's."""

import select
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from itertools import product

import psycopg
from psycopg import pq

from .model import IDS, TABLES
from .search import Mismatch
from .stories import INDEXES, PREPARED, SCRIPT, WAITS, Rehearsal, with_literals

# Only a hang takes this long.
PATIENCE = 60
# A request may queue for a moment behind a lease whose end is on its way.
LONGEST_PASSING_WAIT = 3
MOST_PLAYS = 4


class Overtaken(Exception):
    """A key came free while its tablet changed hands, and went to the first waiter to reach the new owner.
    docs/guarantees.md allows that. The model knows no moves, so the story must pass in another play."""


class Connection:
    """Sends a message without waiting for its answer, and retries nothing."""

    def __init__(self, url):
        self.db = psycopg.connect(url, autocommit=True, prepare_threshold=None)
        self.wire, self.pid = self.db.pgconn, self.db.execute("SELECT pg_backend_pid()").fetchone()[0]
        self.prepared, self.lines, self.is_running = {}, [], False

    def close(self):
        self.db.close()

    def prepare(self, sql):
        if sql not in self.prepared:
            self.prepared[sql] = name = f"s{len(self.prepared)}".encode()
            result = self.wire.prepare(name, sql.encode())
            assert result.status == pq.ExecStatus.COMMAND_OK, (sql, result.error_message)

    def send_text(self, sql):
        self.lines, self.message, self.is_running, self.text = [], "", True, sql.encode()
        self.wire.send_query(self.text)

    def send(self, step, fill):
        if step.form == SCRIPT:
            return self.send_text(fill("; ".join(map(with_literals, step.statements))))
        self.lines, self.message, self.is_running = [], "", True
        self.wire.enter_pipeline_mode()
        for statement in step.statements:
            args = [fill(str(arg)).encode() for arg in statement.args]
            if step.form == PREPARED:
                self.wire.send_query_prepared(self.prepared[fill(statement.sql)], args)
            else:
                self.wire.send_query_params(fill(statement.sql).encode(), args)
        self.wire.pipeline_sync()

    def answer(self, seconds):
        """Its lines, or None if they have not all come by then."""
        deadline = time.monotonic() + seconds
        while self.is_running:
            if self.wire.is_busy():
                if not select.select([self.wire.socket], [], [], max(0, deadline - time.monotonic()))[0]:
                    return None
                self.wire.consume_input()
            elif not (result := self.wire.get_result()):
                self.is_running = self.wire.pipeline_status != pq.PipelineStatus.OFF
            elif result.status == pq.ExecStatus.PIPELINE_SYNC:
                self.wire.exit_pipeline_mode()
                self.is_running = False
            else:
                self.note(result)
        return self.lines

    def outcome(self, observer, passing):
        """Its answer, or WAITS if it is seen in a line for a lease after `passing` seconds."""
        # A session also shows 'Lock' while it asks for a free key, which is slow if the tablet is changing hands.
        waiters = "leasegrid.waits WHERE" if passing else "pg_stat_activity WHERE wait_event_type = 'Lock' AND"
        waiting = f"SELECT FROM {waiters} pid = {self.pid}"
        deadline, seconds = time.monotonic() + PATIENCE, passing or 0.003
        while (lines := self.answer(seconds)) is None:
            if observer.execute(waiting).rowcount:
                return self.answer(0) or WAITS
            if time.monotonic() > deadline:
                return ["ERROR no answer"]
            seconds = min(2 * seconds, 0.1)
        return lines

    def has_outcome(self, observer, lines):
        """Any number passes for a token."""
        got = self.outcome(observer, 0 if lines == WAITS else LONGEST_PASSING_WAIT)
        return len(got) == len(lines) and all(
            own == line or line.startswith("= ") and own.isdigit() for own, line in zip(got, lines, strict=True)
        )

    def cancel(self, observer):
        while self.answer(0) is None:
            observer.execute(f"SELECT pg_cancel_backend({self.pid})")
            self.answer(0.2)

    def note(self, result):
        if result.status == pq.ExecStatus.COPY_IN:
            # Its rows are in a comment at its end.
            self.wire.put_copy_data(self.text.partition(b"/*")[2].removesuffix(b"*/"))
            self.wire.put_copy_end()
            self.wire.flush()
        if result.status == pq.ExecStatus.FATAL_ERROR:
            self.message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY).decode()
            self.lines.append(f"ERROR {result.error_field(pq.DiagnosticField.SQLSTATE).decode()}")
        for row in range(result.ntuples):
            values = (result.get_value(row, column) for column in range(result.nfields))
            self.lines.append("|".join("NULL" if value is None else value.decode() for value in values))
        if (result.command_status or b"").startswith((b"INSERT", b"UPDATE", b"DELETE", b"MERGE", b"COPY")):
            self.lines.append(f"AFFECTS {result.command_tuples}")


def brief(lines):
    return lines[-1] if lines and lines[-1].startswith(("ERROR", "WAITS")) else "rows"


class Stage:
    """Has tables of its own, on which it plays one story after another."""

    def __init__(self, urls, name):
        self.urls, self.name, self.plays = urls, name, 0
        self.db = psycopg.connect(urls[0], autocommit=True, prepare_threshold=None)
        self.counts = Counter()
        for index in INDEXES:
            self.db.execute(definitions(index, self.tables(index)))

    def tables(self, index):
        return {table: f"{table}_{index}_{self.name}" for table in TABLES}

    def check(self, story):
        """Returns the first Mismatch, if there is one."""
        for _ in range(MOST_PLAYS - 1):
            with suppress(Overtaken):
                return self.play(story, may_be_overtaken=True)
            self.counts["played again"] += 1
        return self.play(story, may_be_overtaken=False)

    def play(self, story, may_be_overtaken):
        rehearsal, tables = Rehearsal(story), self.tables(story.index)
        self.db.execute("".join(f"DELETE FROM {name}; " for name in tables.values()) + first_rows(story, tables))
        self.plays += 1
        with ExitStack() as stack:
            urls = [self.urls[(self.plays + at) % len(self.urls)] for at in range(3)]
            clients = {
                name: stack.enter_context(closing(Connection(url))) for name, url in zip("abc", urls, strict=True)
            }
            stack.callback(self.clear, clients, tables)
            for client, setting in product(clients.values(), story.settings()):
                client.db.execute(setting)
            for step in rehearsal.steps:
                for statement in step.statements if step.form == PREPARED else ():
                    clients[step.client].prepare(statement.sql.format_map(tables))
            return self.follow(story, rehearsal, clients, dict(tables), may_be_overtaken)

    def owners(self, names):
        """The tablets of the tables, each with its owner's term."""
        listing = "SELECT id, owner, epoch FROM leasegrid.tablets WHERE table_name = ANY(%s)"
        return set(self.db.execute(listing, [list(names.values())]))

    def await_line(self, waiters):
        """Returns once their present owner lists them all, so that no earlier move excuses their order."""
        pids, deadline = {waiter.pid for waiter in waiters}, time.monotonic() + PATIENCE
        while pids - {pid for (pid,) in self.db.execute("SELECT pid FROM leasegrid.waits")}:
            if any(waiter.answer(0.01) is not None for waiter in waiters):
                return
            assert time.monotonic() < deadline, "a waiter is not in its line"

    def follow(self, story, rehearsal, clients, names, may_be_overtaken):
        tokens, out_of_turn, owners = {}, {}, None
        for place, scene in enumerate(rehearsal.scenes):
            client = clients[scene.client]
            if scene.step and (out_of_turn := may_be_overtaken and rehearsal.other_order(place)):
                owners = self.owners(names)
                self.await_line([clients[name] for name in out_of_turn])
            if scene.step:
                client.send(scene.step, lambda text: text.format_map(names | tokens))
            got = client.outcome(self.db, 0 if scene.lines == WAITS else LONGEST_PASSING_WAIT)
            for line, value in zip(scene.lines, got, strict=False):
                if (
                    line.startswith("= ")
                    and value.isdigit()
                    and is_new_token(rehearsal.world, line[2:], int(value), tokens)
                ):
                    tokens.setdefault(line[2:], int(value))
            expected = [str(tokens.get(line.removeprefix("= "), line)) for line in scene.lines]
            if out_of_turn and not scene.step and self.owners(names) != owners:
                if all(clients[name].has_outcome(self.db, lines) for name, lines in out_of_turn.items()):
                    raise Overtaken
            self.counts[brief(scene.lines)] += 1
            if got == expected:
                continue
            if reason := scene.tolerated.get(brief(got).removeprefix("ERROR ")):
                self.counts[reason] += 1
                if got[:-1] == expected[:-1] and brief(expected).startswith("ERROR"):
                    continue
                return None
            if self.excuses(rehearsal.scenes[: place + 1], expected, got):
                self.counts["refused"] += 1
                return None
            text = transcript(story, rehearsal.scenes[: place + 1])
            for wait in self.db.execute(f"SELECT * FROM leasegrid.waits WHERE pid = {client.pid}"):
                text += f"\n# It waits: {wait}"
            return Mismatch((brief(expected), brief(got)), f"{text}\n# But it got {got} {client.message}")
        saved = {(table, id): n for table in TABLES for id, n in self.db.execute(f"SELECT id, n FROM {names[table]}")}
        if saved != rehearsal.world.rows:
            return Mismatch(
                ("saved",), f"{transcript(story, rehearsal.scenes)}\n# It left {saved}, not {rehearsal.world.rows}"
            )
        self.counts["whole stories"] += 1

    def excuses(self, scenes, expected, got):
        """Whether the last scene may end the story with an answer that is not the model's."""
        return False

    def clear(self, clients, tables):
        """Ends what a story has left: waits first, then transactions, and then explicit leases."""
        for client in clients.values():
            client.cancel(self.db)
        for client in clients.values():
            client.db.execute("ROLLBACK; SELECT pg_advisory_unlock_all()")
        for name in tables.values():
            self.db.execute(f"SELECT lease_revoke_range('{name}', 0, {max(IDS) + 1})")


def is_new_token(world, name, token, tokens):
    """It is above those of the earlier leases on its keys."""
    leases = list(world.leases.values())
    earlier = leases[: leases.index(world.leases[name])]
    return all(token > tokens.get(lease.name, 0) for lease in earlier if lease.keys & world.leases[name].keys)


def definitions(index, tables):
    table = "CREATE TABLE {0} (id int PRIMARY KEY, n int CHECK (n >= 0), code int)"
    return "; ".join(
        f"{table}; CREATE {INDEXES[index]}".format(name) if INDEXES[index] else table.format(name)
        for name in tables.values()
    )


def first_rows(story, tables):
    return "; ".join(f"INSERT INTO {tables[table]} VALUES ({id}, {n}, {id})" for (table, id), n in story.rows.items())


def transcript(story, scenes):
    """In the form of crates/leasegrid/tests/stories, but for pipelines."""
    tables = {table: table for table in TABLES}
    lines = [f"a> {definitions(story.index, tables)}", f"a> {first_rows(story, tables)}"]
    lines += [f"{name}> {setting}" for name in "abc" for setting in story.settings()]
    for scene in scenes:
        if scene.step:
            sql = "; ".join(map(with_literals, scene.step.statements)).replace("{t}", "t").replace("{u}", "u")
            lines.append(f"{scene.client}{scene.step.form}> {sql}")
        else:
            lines.append(f"{scene.client} resumes")
        lines += scene.lines
    return "\n".join(lines)
