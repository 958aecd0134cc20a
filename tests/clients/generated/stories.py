"""Makes up stories, and has the model say what each step must answer.

Any list of steps is a story, since those that the model cannot judge are left out. So one shrinks by dropping steps.
"""

import random
import re
from dataclasses import dataclass, field, replace
from inspect import isgenerator
from itertools import islice

from . import statements as say
from .model import (
    EXCLUSIVE,
    IDS,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE,
    SHARED,
    TABLES,
    Fails,
    Transaction,
    Unspecified,
    World,
)
from .statements import Where

# How a message is sent: as one text, or as a pipeline of statements that were prepared before or are parsed now.
SCRIPT, PREPARED, PARSED = "", " prepared", " parsed"
INDEXES = {"plain": None, "indexed": "INDEX ON {0} (n)", "unique": "UNIQUE INDEX ON {0} (code)"}
WAITS = ["WAITS"]
EXPRESS_STEPS = 4
SHOWS_NOTHING = "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE", "CLOSE", "LOCK"


@dataclass(frozen=True)
class Step:
    client: str
    statements: tuple
    form: str = SCRIPT


@dataclass(frozen=True)
class Story:
    index: str
    fast_paths: bool
    rows: dict
    steps: tuple
    express_steps: int = EXPRESS_STEPS
    attach_leases: bool = True

    def settings(self):
        fast_paths = [] if self.fast_paths else ["fast_paths = off"]
        lane = [] if self.express_steps == EXPRESS_STEPS else [f"express_steps = {self.express_steps}"]
        attach = [] if self.attach_leases else ["attach_leases = off"]
        return [f"SET leasegrid.{setting}" for setting in fast_paths + lane + attach]


@dataclass
class Scene:
    """A step with its answer. With no step, the client's waiting one resumes."""

    client: str
    step: Step | None
    lines: list
    # Errors that may come instead, and end the story, each with the reason.
    tolerated: dict = field(default_factory=dict)
    # Some lease has ended or changed hands by now.
    follows_loss: bool = False


def run_message(client, step):
    """The lines that a message answers, by the rules of PostgreSQL's implicit transactions."""
    lines, statements = [], step.statements
    client.tolerated, client.is_alone = {}, len(statements) == 1
    for place, statement in enumerate(statements):
        txn = client.txn = client.txn or Transaction()
        # A pipeline that waits has answered nothing, so it need not have the keys of its earlier inserts.
        unsettled = statements[place:] if step.form == SCRIPT else statements
        client.wanted = frozenset().union(*(own.keys for own in unsettled))
        client.wants_one_key = client.is_alone and len(client.wanted) == 1
        client.is_last_statement = place == len(statements) - 1
        had_snapshot, relied_on = txn.snapshot is not None, dict(txn.relies_on)
        try:
            if txn.failed and not statement.revives:
                return [*lines, "ERROR 25P02"]
            # `Client.show` demands this error wherever the answer would disagree with the lease.
            if txn.may_have_lost_a_lease() and not statement.sql.startswith(SHOWS_NOTHING):
                client.tolerated["55L01"] = "a block may notice a lost lease before any answer"
            answer = statement.effect(client)
            answer = (yield from answer) if isgenerator(answer) else answer
            if not had_snapshot:
                client.end_first_statement()
            if client.is_last_statement and client.txn and not txn.is_block:
                client.commit()
            lines += answer or []
        except Fails as failure:
            # It may lease other keys before it fails, and the writes of a pipeline wait for theirs together.
            keys = statement.keys if step.form == SCRIPT else client.wanted
            taken = keys.difference(*(lease.keys for lease in client.carried()))
            others = taken - statement.keys if len(statement.keys) == 1 or str(failure) == "55P03" else taken
            say.require(not list(islice(client.await_keys(others, EXCLUSIVE), 1)))
            say.require(
                len(keys) == 1 or not any(other.wanted & keys for other in client.world.waiting if other is not client)
            )
            txn.unsure |= taken
            txn.may_rely_on, txn.relies_on = txn.relies_on | txn.may_rely_on, relied_on
            # A first statement that fails may or may not fix the snapshot.
            say.require(had_snapshot or txn.level != REPEATABLE_READ or not txn.savepoints)
            client.fail()
            return [*lines, f"ERROR {failure}"]
    return lines


class Rehearsal:
    """Takes the model through steps, and keeps their scenes."""

    def __init__(self, story):
        self.blank, self.steps, self.scenes = replace(story, steps=()), [], []
        self.world, self.messages = World(story.rows), {}
        for step in story.steps:
            self.add(step)

    @property
    def story(self):
        return replace(self.blank, steps=tuple(self.steps))

    def add(self, step):
        client = self.world.clients[step.client]
        tokens = {None} | {line[2:] for scene in self.scenes for line in scene.lines if line.startswith("= ")}
        if client in self.world.waiting or any(statement.token not in tokens for statement in step.statements):
            return
        is_blank = client.txn and client.txn.snapshot is None
        try:
            self.messages[client] = run_message(client, step)
            self.advance(client, step)
            while any(self.advance(waiter, None) for waiter in list(self.world.waiting)):
                # The waiter would race with the rest of this message, or with its taking a snapshot.
                say.require(len(step.statements) == 1 and not (is_blank and client.txn))
            self.check_waits()
        except Unspecified:
            self.__init__(self.story)
        else:
            self.steps.append(step)

    def other_order(self, place):
        """If the step of scene `place` frees a key for two waiters: their answers when the later is served first.
        None if those are the same as in turn."""
        if not self.scenes[place].step or all(scene.step for scene in self.scenes[place + 1 : place + 2]):
            return None
        *earlier, freeing = [scene.step for scene in self.scenes[: place + 1] if scene.step]

        def answers(order):
            other = Rehearsal(replace(self.blank, steps=tuple(earlier)))
            other.world.waiting[:] = order(other.world.waiting)
            waiters = {client.name: WAITS for client in other.world.waiting}
            other.add(freeing)
            resumed = {scene.client: scene.lines for scene in other.scenes[place + 1 :]}
            return waiters | resumed if resumed else None

        out_of_turn = answers(reversed)
        return None if out_of_turn == answers(list) else out_of_turn

    def has_lost_lease(self):
        return any(not lease.live or lease.turn for lease in self.world.leases.values())

    def advance(self, client, step):
        """Returns whether its message has ended."""
        waiting = self.world.waiting
        try:
            goes_on_waiting = next(self.messages[client])
        except StopIteration as end:
            waiting[:] = [other for other in waiting if other is not client]
            self.scenes.append(Scene(client.name, step, end.value, dict(client.tolerated), self.has_lost_lease()))
            return True
        # Nothing outside tells a second wait from the first.
        say.require(step or goes_on_waiting)
        if step:
            waiting.append(client)
            self.scenes.append(Scene(client.name, step, WAITS, dict(client.tolerated), self.has_lost_lease()))
        return False

    def check_waits(self):
        """Two that resume together would race, and a deadlock's victim depends on the time."""
        waiting = self.world.waiting
        if len(waiting) > 1:
            say.require(len(waiting) == 2 and all(client.wants_one_key for client in waiting))
            say.require(not (waiting[0] in waiting[1].blockers and waiting[1] in waiting[0].blockers))


class Author:
    """Gives each client things to do that real ones do, interleaves them, and throws in anything else."""

    steps = 45

    def __init__(self, seed):
        self.random = dice = random.Random(seed)
        rows = {(table, id): 10 * id for table in TABLES for id in IDS if self.chance(0.75)}
        # Half of the stories leave the express lane before one of its steps. That takes no throw from the rest.
        express_steps = min(random.Random(f"express {seed}").randrange(2 * EXPRESS_STEPS), EXPRESS_STEPS)
        self.attach_leases = random.Random(f"attach {seed}").random() < 0.6
        index, fast_paths = self.pick("plain", *INDEXES), self.chance(0.8)
        self.rehearsal = Rehearsal(Story(index, fast_paths, rows, (), express_steps, self.attach_leases))
        self.hot, self.names = dice.choice(IDS), 0
        # Each story leaves some things out, so that the rest meet more often.
        self.levels = dice.sample([READ_COMMITTED] * 2 + [REPEATABLE_READ, SERIALIZABLE], 2)
        habits = [self.hold, self.read_by_cursor, self.intrude, self.borrow, self.lock, self.load, self.transact]
        self.habits = dice.sample(habits + [self.read_by_cursor, self.read_by_cursor, self.lock], dice.randint(2, 5))
        self.noise, self.streak = self.pick(0.05, 0.15, 0.4), self.pick(0, 0.4, 0.75)

    def story(self):
        dice, doing, partners, name = self.random, {}, {}, "a"
        for _ in range(3 * self.steps):
            name = name if self.chance(self.streak) else dice.choice("abc")
            client = self.rehearsal.world.clients[name]
            if client in self.rehearsal.world.waiting:
                continue
            if client.txn and client.txn.failed and dice.random() < 0.8:
                message = [say.rollback_to if client.txn.savepoints else say.end("ROLLBACK")]
            elif dice.random() < self.noise:
                message = [self.anything() for _ in range(dice.choice([1, 1, 1, 2, 3]))]
            else:
                while not (message := next(doing.get(name, iter(())), None)):
                    doing[name] = dice.choice(self.habits)()
                    partners.pop(name, None)
            if message[0] is None:
                idlest = min(client.others(), key=lambda other: (bool(other.txn), dice.random()))
                client, message = partners.setdefault(name, idlest), message[1:]
            self.rehearsal.add(Step(client.name, tuple(message), dice.choice([SCRIPT, PREPARED, PREPARED, PARSED])))
            if len(self.rehearsal.steps) == self.steps:
                break
        return self.rehearsal.story

    def chance(self, odds):
        return self.random.random() < odds

    def pick(self, *choices):
        return self.random.choice(choices)

    def table(self):
        return "t" if self.chance(0.85) else "u"

    def key(self):
        return Where(self.table(), (self.hot if self.chance(0.6) else self.pick(*IDS),))

    def keys(self, is_range=None):
        return Where(
            self.table(), tuple(sorted(self.random.sample(IDS, 2))), self.chance(0.5) if is_range is None else is_range
        )

    def amount(self):
        return self.random.randint(1, 9)

    def begin(self):
        return say.begin(self.pick(*self.levels))

    def end(self):
        return say.end("COMMIT" if self.chance(0.8) else "ROLLBACK")

    def known_lease(self):
        """One of the latest, with a key that names it."""
        leases = list(self.rehearsal.world.leases.values())[-3:]
        if not leases:
            return "none", self.key()
        lease = self.pick(*[lease for lease in leases if lease.live] * 3, *leases)
        table, id = min(lease.keys)
        return lease.name, Where(table, (id,))

    def acquire(self, where=None, **terms):
        self.names += 1
        if not where:
            where = self.key() if self.chance(0.8) else self.keys(is_range=True)
            waits = self.chance(0.5)
            terms = {
                "mode": self.pick(EXCLUSIVE, EXCLUSIVE, SHARED),
                "attach": self.chance(0.8),
                "waits": waits,
                "then": self.pick("", "", "fails", "" if waits else "tries"),
            }
        # Every other call leaves out what the session's setting says.
        terms["is_default"] = terms.get("attach", True) == self.attach_leases and self.names % 2 == 1
        return say.acquire(f"l{self.names}", where, has_request_id=self.chance(0.3), **terms)

    def read(self):
        where = self.pick(self.key(), self.key(), self.keys())
        if self.chance(0.4):
            return say.select_for(where, self.pick(EXCLUSIVE, SHARED), self.chance(0.6))
        return say.select(self.pick(where, where, Where(where.table)), self.pick("id", "id + 0"))

    def write(self, where=None):
        key = where or self.key()
        where = where or self.pick(key, key, self.keys())
        return self.pick(
            *[say.update(where, self.amount())] * 4,
            say.update(where, -1000),
            say.delete(where),
            *(say.insert(key.table, *key.ids, self.amount(), clause) for clause in ("", "skip", "add")),
            say.update_even(key.table, self.amount()),
            say.copy_row(key.table, *key.ids, "u" if key.table == "t" else "t"),
        )

    def declare(self, name, key):
        where = self.pick(key, key, Where(key.table), self.keys())
        return say.declare(name, where, self.chance(0.35), self.pick("id", "id", "id + 0"))

    def lock_table(self, table):
        return say.lock_table(table, self.pick("SHARE", "EXCLUSIVE", "ACCESS EXCLUSIVE"), self.chance(0.8))

    def anything(self):
        """Every kind of statement is here."""
        cursor = self.pick("c", *(name for client in self.rehearsal.world.clients.values() for name in client.cursors))
        return self.pick(
            *(self.begin(), self.end(), say.savepoint, say.rollback_to, say.release_savepoint, say.divide_by_zero),
            *(self.read(), self.read(), self.write(), self.write(), self.write(), self.lock_table(self.table())),
            *(self.declare(cursor, self.key()), say.fetch(cursor, self.pick(1, 1, 9)), say.close(cursor)),
            *(self.acquire(), self.acquire(), say.release_attached, say.renew_attached, say.revoke(self.key())),
            *(call(*self.known_lease()) for call in (say.use, say.renew, say.release, say.acquire_again)),
            say.update(self.key(), self.amount(), releases=True),
        )

    def work(self, make):
        """A few statements, some of them behind a savepoint."""
        for _ in range(self.random.randint(1, 3)):
            if self.chance(0.25):
                yield from ([say.savepoint], [make()], [self.pick(say.divide_by_zero, make())], [say.rollback_to])
            else:
                yield [make()]

    # The habits. Each yields messages, and a message that starts with None is another client's.

    def transact(self):
        yield [self.begin()]
        yield from self.work(lambda: self.pick(self.read(), self.write(), self.write()))
        yield [self.end()]

    def hold(self):
        key, in_block = self.key(), self.chance(0.5)
        yield [self.acquire(key)] + [say.select(key)] * self.chance(0.5)
        yield [self.begin() if in_block else say.renew_attached]
        yield from self.work(lambda: self.pick(say.select(key), self.write(key)))
        yield [self.pick(say.update(key, self.amount(), releases=True), say.release_attached, say.renew_attached)]
        yield from [[self.end()]] * in_block
        yield [say.release_attached]

    def read_by_cursor(self):
        key, name = self.key(), self.pick("c", f"c{len(self.rehearsal.steps)}")
        yield from [[self.acquire(key)]] * self.chance(0.6)
        yield from ([say.begin(self.pick(*self.levels, SERIALIZABLE, SERIALIZABLE))], [self.declare(name, key)])
        for _ in range(self.random.randint(1, 2)):
            if self.chance(0.6):
                yield from ([None, say.revoke(key)], [None, self.pick(say.update(key, 1), self.write(key))])
            yield [self.pick(self.acquire(key), self.acquire(key), say.use(*self.known_lease()), self.write(key))]
            yield [say.fetch(name, 1)]
        yield from ([self.end()], [say.fetch(name, 1)], [say.release_attached], [say.fetch(name, 9)], [say.close(name)])

    def intrude(self):
        key = self.key()
        yield from ([say.revoke(key)], [self.write(key)])

    def borrow(self):
        if self.chance(0.5):
            yield [self.acquire(self.key(), attach=False)]
        name, key = self.known_lease()
        use = say.use if len(self.rehearsal.steps) % 3 else say.use_and_update
        if len(self.rehearsal.steps) % 2:
            yield [say.use_and_update(name, key)]
        yield [self.begin(), use(name, key)] if self.chance(0.8) else [say.acquire_again(name, key)]
        yield from self.work(lambda: self.pick(say.select(key), self.write(key)))
        yield from [[say.release(name, key)]] * self.chance(0.3)
        yield from ([self.end()], [self.pick(say.release(name, key), say.renew(name, key))])

    def lock(self):
        table = self.table()
        batch = [[None, *message] for message in self.load(table, 0.9)] * self.chance(0.7)
        yield from batch[:-2]
        yield [self.begin(), self.lock_table(table)]
        yield from batch[-2:-1]
        yield from self.work(self.write) if self.chance(0.6) else ()
        yield from ([self.end()], *batch[-1:])

    def load(self, table=None, in_block=0.6):
        """A driver's batch: one statement for several keys in any order, alone or in the middle of a block."""
        table, in_block, clause = (
            table or self.table(),
            self.chance(in_block),
            self.pick(*[""] * 5, "add", "skip", None),
        )
        ids = self.random.choices(IDS, k=3) if self.chance(0.2) else self.random.sample(IDS, self.pick(2, 2, 3))
        for id in [id for id in ids if self.chance(0.5)]:
            yield [say.delete(Where(table, (id,)))]
        yield from [[self.begin(), self.pick(say.select_one, say.select_one, say.savepoint, self.read())]] * in_block
        yield [
            say.update(Where(table, (id,)), self.amount())
            if clause is None
            else say.insert(table, id, self.amount(), clause)
            for id in ids
        ]
        yield [self.end() if in_block else self.read()]


class AdvisoryAuthor(Author):
    """Its clients take advisory locks too."""

    def __init__(self, seed):
        super().__init__(seed)
        self.habits = [self.guard, self.guard, self.transact, self.pick(*self.habits)]

    def advisory(self):
        id, mode = self.pick(1, 1, 2), self.pick(EXCLUSIVE, SHARED)
        lock = say.advisory_lock(id, mode, self.chance(0.5), self.chance(0.5))
        return self.pick(lock, lock, say.advisory_unlock(id, mode))

    def anything(self):
        return self.pick(super().anything(), self.advisory())

    def guard(self):
        yield from [[self.begin()]] * self.chance(0.6)
        yield [self.advisory()]
        yield from self.work(lambda: self.pick(self.advisory(), self.advisory(), self.write()))
        yield from ([self.end()], [self.pick(self.advisory(), say.advisory_unlock_all, say.advisory_unlock_all)])


class LossAuthor(Author):
    """Its blocks go on after another client has passed their leases."""

    steps = 18

    def __init__(self, seed):
        super().__init__(seed)
        self.levels = [READ_COMMITTED, READ_COMMITTED, SERIALIZABLE]
        self.habits, self.noise, self.streak = [self.lose], 0.05, 0.9

    def lose(self):
        key, other = self.key(), Where(self.pick(*TABLES), (self.pick(*IDS),))
        yield from ([self.acquire(key)], [self.begin(), say.select(key)], [None, say.revoke(key)])
        deletes = self.chance(0.5) and min(other.keys) in self.rehearsal.world.rows
        change = say.delete(other) if deletes else say.insert(other.table, *other.ids, self.amount(), "add")
        yield [None, say.insert(key.table, *key.ids, self.amount(), "add"), change]
        around = self.pick(other, other, Where(other.table))
        reads = say.select(around, self.pick("id", "id + 0")), say.select_for(other, self.pick(EXCLUSIVE, SHARED), True)
        yield from self.work(lambda: self.pick(*reads, self.write(other)))
        yield from ([self.end()], [say.release_attached])


class IndexAuthor(Author):
    """Its clients also read and write through an index, whose rows their nodes then remember."""

    def __init__(self, seed):
        super().__init__(seed)
        self.index, self.levels = self.pick("unique", "unique", "indexed"), [READ_COMMITTED]
        self.rehearsal = Rehearsal(replace(self.rehearsal.story, index=self.index))
        self.habits = [self.look_up, self.look_up, self.transact, self.pick(self.hold, self.lock, self.load)]

    def by_index(self):
        key = self.key()
        if self.index == "indexed":
            return say.select_by_n(key.table)
        writes = (write(key.table, *key.ids, self.amount()) for write in (say.update_by_code, say.upsert_by_code))
        return self.pick(say.select_by_code(key), say.select_by_code(self.keys()), *writes)

    def read(self):
        return self.pick(super().read(), self.by_index())

    def look_up(self):
        yield from ([self.by_index()], [self.pick(self.by_index(), self.write())], [self.by_index()])


def with_literals(statement):
    return re.sub(r"\$(\d)", lambda number: str(statement.args[int(number[1]) - 1]), statement.sql)


def simpler(story):
    """Stories with less in them, those with the least first."""
    story = Rehearsal(story).story
    steps, size = story.steps, len(story.steps) // 2
    while size:
        for start in range(0, len(steps), size):
            yield replace(story, steps=steps[:start] + steps[start + size :])
        size //= 2
    for place, step in enumerate(steps):
        less = [step.statements[:at] + step.statements[at + 1 :] for at in range(len(step.statements))]
        for own in [replace(step, statements=statements) for statements in less if statements] + [
            replace(step, form=SCRIPT)
        ]:
            if own != step:
                yield replace(story, steps=(*steps[:place], own, *steps[place + 1 :]))
    if story.index != "plain":
        yield replace(story, index="plain")
    if not story.fast_paths:
        yield replace(story, fast_paths=True)
    if story.express_steps != EXPRESS_STEPS:
        yield replace(story, express_steps=EXPRESS_STEPS)
