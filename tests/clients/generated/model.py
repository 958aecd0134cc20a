"""What docs/leases.md and docs/sql.md promise of transactions and leases, for a few keys, with no server.

A method that may wait is a generator, which yields for as long as it does: False at first, and then True.
"""

from dataclasses import dataclass, field
from functools import partial

READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"
SHARED, EXCLUSIVE = "shared", "exclusive"
TABLES, IDS = ("t", "u"), (1, 2, 3, 4)
# Stands for all keys that no story names, and for the empty key.
NO_ID = 0


class Fails(Exception):
    """The statement must fail with this SQLSTATE."""


class Unspecified(Exception):
    """The documents leave the outcome open, so the story goes on without this step."""


def keys_of(table, ids=(NO_ID, *IDS)):
    return frozenset((table, id) for id in ids)


def clash(mode, other):
    return other is not None and EXCLUSIVE in (mode, other)


def any_lost(turns):
    return any(not lease.live or lease.turn != turn for lease, turn in turns.items())


@dataclass(eq=False)
class Lease:
    name: str
    keys: frozenset
    mode: str
    has_request_id: bool
    user: "Client | None"
    live: bool = True
    # Rises with each takeover.
    turn: int = 0


@dataclass
class Write:
    time: int
    key: tuple
    client: "Client"
    lease: Lease | None
    deletes: bool


@dataclass
class Cursor:
    keys: frozenset
    rows: list
    time: int
    is_held: bool
    level: str
    # The turn of each lease that its connection had when it opened.
    turns: dict
    # What its transaction had written by then.
    own_writes: dict
    txn: "Transaction"
    # Its client has been told that it has no more rows.
    is_over: bool = False


@dataclass(eq=False)
class Transaction:
    level: str = READ_COMMITTED
    is_block: bool = False
    failed: bool = False
    snapshot: dict | None = None
    time: int = 0
    # None deletes.
    writes: dict = field(default_factory=dict)
    written_under: dict = field(default_factory=dict)
    locks: dict = field(default_factory=dict)
    # Keys that it may or may not have leased, as by a statement that failed.
    unsure: set = field(default_factory=set)
    advisory: list = field(default_factory=list)
    table_locks: dict = field(default_factory=dict)
    tables_read: set = field(default_factory=set)
    tables_queried: set = field(default_factory=set)
    # Without those that a savepoint has taken back.
    queries_standing: set = field(default_factory=set)
    # The tables of each ACCESS EXCLUSIVE lock that covered one of those, and under which rows have changed since.
    overtaken_on: set = field(default_factory=set)
    # The tables of each such lock since its REPEATABLE READ snapshot, and whether any write under it was kept.
    locked_since_snapshot: list = field(default_factory=list)
    savepoints: list = field(default_factory=list)
    # The turn in which it read or wrote under each lease.
    relies_on: dict = field(default_factory=dict)
    may_rely_on: dict = field(default_factory=dict)
    # When it first did.
    relies_since: dict = field(default_factory=dict)
    borrowed: list = field(default_factory=list)
    releases_at_end: list = field(default_factory=list)
    releases_at_commit: list = field(default_factory=list)

    def may_have_lost_a_lease(self):
        return any_lost(self.relies_on) or any_lost(self.may_rely_on)


class World:
    def __init__(self, rows):
        self.rows, self.history, self.time = dict(rows), [], 0
        self.leases, self.waiting = {}, []
        self.clients = {name: Client(self, name) for name in "abc"}

    def live_leases(self, keys):
        return [lease for lease in self.leases.values() if lease.live and lease.keys & keys]

    def writes_since(self, time, keys):
        return [write for write in self.history if write.time > time and write.key in keys]


class Client:
    def __init__(self, world, name):
        self.world, self.name, self.txn = world, name, None
        self.attached, self.cursors, self.claims = [], {}, {}
        # A key and a mode for each call that has taken an advisory lock for the session.
        self.advisory = []
        # Of the message that is running: the keys that it may lease, and whom it waits for.
        self.wanted, self.blockers, self.wants_one_key = frozenset(), set(), False
        self.is_alone, self.is_last_statement = False, False
        # Other outcomes that the running statement may have, each with the reason.
        self.tolerated = {}
        # One of its statements had to fail for what it would have shown.
        self.has_met_loss = False

    def others(self):
        return [client for client in self.world.clients.values() if client is not self]

    # Transactions

    def take_snapshot(self):
        if self.txn.snapshot is None or self.txn.level != REPEATABLE_READ:
            self.txn.snapshot, self.txn.time = dict(self.world.rows), self.world.time

    def end_first_statement(self):
        """If it has waited behind a table lock, its snapshot is from after that."""
        if self.txn and any(barred for barred, _ in self.txn.locked_since_snapshot):
            self.txn.snapshot, self.txn.locked_since_snapshot, self.txn.overtaken_on = None, [], set()
            self.take_snapshot()

    def visible(self, keys):
        self.take_snapshot()
        return self.seen(keys)

    def seen(self, keys):
        rows = self.txn.snapshot | self.txn.writes
        return {key: rows[key] for key in sorted(keys) if rows.get(key) is not None}

    def latest(self, key):
        return (self.world.rows | self.txn.writes).get(key)

    def commit(self):
        txn, world = self.txn, self.world
        if any_lost(txn.may_rely_on):
            self.tolerated["55L01"] = "a cursor may have read under a lease that is lost"
        if any_lost(txn.relies_on):
            self.rollback()
            raise Fails("55L01")
        written = {table for table, _ in txn.writes}
        for barred, kept_writes in txn.locked_since_snapshot:
            if kept_writes and barred & txn.queries_standing and barred & written:
                self.rollback()
                raise Fails("40001")
            if barred & txn.tables_queried:
                txn.overtaken_on |= barred
        if written & txn.overtaken_on:
            self.tolerated["40001"] = "it read a table before a lock on that had ended"
        barred = {table for table, mode in txn.table_locks.items() if mode == "ACCESS EXCLUSIVE"}
        for other in self.others():
            if other.txn and txn.written_under and barred & other.txn.tables_queried:
                other.txn.overtaken_on |= barred
            if (
                other.txn
                and txn.written_under
                and other.txn.level == REPEATABLE_READ
                and other.txn.snapshot is not None
            ):
                other.txn.locked_since_snapshot.append((barred, bool(txn.writes)))
        world.time += 1
        world.history += [
            Write(world.time, key, self, txn.written_under.get(key), n is None) for key, n in txn.writes.items()
        ]
        world.rows = {key: n for key, n in (world.rows | txn.writes).items() if n is not None}
        txn.releases_at_end += txn.releases_at_commit
        self.cursors = {name: cursor for name, cursor in self.cursors.items() if cursor.is_held}
        self.end()

    def rollback(self):
        self.cursors = {name: cursor for name, cursor in self.cursors.items() if cursor.txn is not self.txn}
        self.end()

    def end(self):
        for lease in self.txn.releases_at_end:
            lease.live = False
            self.attached = [own for own in self.attached if own is not lease]
        self.txn = None

    def fail(self):
        """A block keeps its leases only if a savepoint may revive it."""
        txn = self.txn
        if txn and txn.may_have_lost_a_lease():
            self.tolerated["55L01"] = "a lost lease is reported in place of what it may have caused"
        if txn and not txn.savepoints:
            self.rollback()
            self.txn = Transaction(is_block=True, failed=True) if txn.is_block else None
        elif txn:
            txn.failed = True

    # Transaction leases

    def holders(self, keys, mode):
        """Who keeps this client from `keys`. A lease that nobody uses stands for itself."""
        found = {
            lease.user or lease
            for lease in self.world.live_leases(keys)
            if clash(mode, lease.mode) and lease not in self.carried()
        }
        for other in self.others():
            if any(key in keys and clash(mode, held) for key, held in other.advisory_locks()):
                found.add(other)
            elif other.txn and any(clash(mode, other.txn.locks.get(key)) for key in keys):
                found.add(other)
            elif other.txn and other.txn.unsure & keys:
                raise Unspecified
        return found

    def advisory_locks(self):
        return self.advisory + (self.txn.advisory if self.txn else [])

    def await_keys(self, keys, mode, waits=True):
        for other in self.others():
            # A waiter may hold some of its keys already, and its place may or may not be passed.
            if other in self.world.waiting and other.wanted & keys:
                if not (self.wants_one_key and other.wants_one_key and mode == EXCLUSIVE and self.holders(keys, mode)):
                    raise Unspecified
                if self.txn.locks or self.txn.unsure or self.carried():
                    raise Unspecified
        waited = False
        while blockers := self.holders(keys, mode):
            if not waits:
                raise Fails("55P03")
            self.blockers = blockers
            yield waited
            waited = True

    def lock(self, keys, mode, waits=True):
        """Leases `keys` until the transaction ends, except those that it has under an explicit lease."""
        txn = self.txn
        for lease in self.use_leases(keys):
            if clash(mode, lease.mode) and lease.mode == SHARED:
                raise Fails("55000")
            keys -= lease.keys
        keys = frozenset(key for key in keys if txn.locks.get(key) not in (mode, EXCLUSIVE))
        yield from self.await_keys(keys, mode, waits)
        txn.locks |= dict.fromkeys(keys, mode)

    def lock_rows(self, keys, mode, waits=True):
        """The latest rows at `keys`, which a snapshot that the transaction keeps must not hide."""
        self.take_snapshot()
        is_changed = partial(self.world.writes_since, self.txn.time, keys - set(self.txn.writes))
        # It may meet the changed row before or after the taken one.
        if self.txn.level == REPEATABLE_READ and is_changed() and len(keys) > 1 and self.holders(keys, mode):
            raise Unspecified
        yield from self.lock(keys, mode, waits)
        if self.txn.level == REPEATABLE_READ and is_changed():
            raise Fails("40001")
        return {key: self.latest(key) for key in sorted(keys) if self.latest(key) is not None}

    def read(self, keys):
        self.take_snapshot()
        self.txn.tables_read |= {table for table, _ in keys}
        if self.txn.level == SERIALIZABLE:
            yield from self.lock(keys, SHARED)
        else:
            self.txn.tables_queried |= {table for table, _ in keys}
            self.txn.queries_standing |= {table for table, _ in keys}
        for lease in self.use_leases(keys):
            hidden = self.world.writes_since(self.txn.time, keys & lease.keys)
            if hidden and self.txn.level == REPEATABLE_READ:
                raise Fails("40001")
        return self.visible(keys)

    def write(self, key, n):
        self.txn.writes[key] = n
        self.txn.written_under[key] = next((lease for lease in self.carried() if key in lease.keys), None)

    # Explicit leases

    def carried(self):
        """The leases, live or lost, whose tokens its statements carry."""
        txn = self.txn or Transaction()
        return list(dict.fromkeys(self.attached + txn.borrowed + txn.releases_at_end))

    def take_over_for(self, keys):
        """A lease that it has acquired again is taken over by its next statement on the table."""
        for lease in self.carried():
            if min(lease.keys)[0] in {table for table, _ in keys} and self.has(lease) and lease.user is not self:
                if not lease.keys & keys:
                    raise Unspecified
                self.take_over(lease)

    def use_leases(self, keys):
        self.take_over_for(keys)
        used = [lease for lease in self.carried() if lease.keys & keys]
        if any(lease.mode == SHARED for lease in used) and not all(map(self.has, used)):
            self.tolerated["55000"] = "its lease is both shared and lost"
        for lease in used:
            self.rely_on(lease)
        return used

    def has(self, lease):
        return lease.live and self.claims[lease] == lease.turn

    def claim(self, lease):
        """It has the lease, or can take it over, until another does."""
        self.claims[lease] = lease.turn

    def take_over(self, lease):
        if lease.user is not self:
            if lease.user in self.world.waiting:
                raise Unspecified
            lease.user, lease.turn = self, lease.turn + 1
        self.claim(lease)

    def rely_on(self, lease):
        if not self.has(lease) or self.txn.relies_on.setdefault(lease, lease.turn) != lease.turn:
            # A savepoint may not make the transaction forget that.
            self.txn.may_rely_on[lease] = None
            raise Fails("55L01")
        self.txn.relies_since.setdefault(lease, self.world.time)

    def show(self, keys):
        """Its answer depends on the latest rows at `keys`. None may be from one who has passed its leases."""
        txn, world = self.txn, self.world
        passed = [
            write
            for lease in txn.relies_on
            for write in world.writes_since(txn.relies_since[lease], lease.keys)
            if write.client is not self
        ]
        for write in passed if txn.level != REPEATABLE_READ else ():
            later = world.writes_since(write.time - 1, keys - set(txn.writes))
            if any(own.client is write.client for own in later):
                self.has_met_loss = True
                raise Fails("55L01")

    def acquire(self, name, keys, mode, attach, has_request_id, waits):
        overlapping = [lease for lease in self.carried() if lease.keys & keys]
        if any(self.has(lease) and lease in self.attached for lease in overlapping):
            raise Fails("55000")
        if any(lease.live or not attach or lease.keys != keys or lease not in self.attached for lease in overlapping):
            raise Unspecified
        if set(overlapping) & {*self.txn.releases_at_end, *self.txn.releases_at_commit}:
            raise Unspecified
        if keys & (set(self.txn.locks) | self.txn.unsure):
            raise Unspecified
        yield from self.await_keys(keys, mode, waits)
        self.world.leases[name] = lease = Lease(name, keys, mode, has_request_id, self if attach else None)
        self.claim(lease)
        self.attached = [own for own in self.attached if own not in overlapping] + [lease] * attach
        return lease

    def release(self, lease, by_write=False):
        """Returns whether it was live."""
        txn = self.txn
        if lease in txn.releases_at_end + txn.releases_at_commit or lease.user not in (self, None):
            raise Unspecified
        if lease in txn.may_rely_on and lease not in txn.relies_on and not by_write:
            raise Unspecified
        was_live = lease.live
        if by_write:
            txn.releases_at_commit.append(lease)
        elif lease in txn.relies_on:
            txn.releases_at_end.append(lease)
        else:
            self.end_lease(lease)
            self.attached = [own for own in self.attached if own is not lease]
        return was_live

    def end_lease(self, lease):
        if any(lease in client.carried() for client in self.world.waiting):
            raise Unspecified
        lease.live = False

    def check_cursor(self, cursor):
        """A holder must read every write that was saved before its grant, or by another user of its lease."""
        for lease in self.carried():
            if not any(table == own for table, _ in lease.keys for own, _ in cursor.keys):
                continue
            keys = lease.keys & cursor.keys
            writes = self.world.writes_since(cursor.time, keys)
            if not self.has(lease):
                if keys:
                    self.tolerated |= {"55L01": "its lease is lost", "40001": "its lease is lost"}
            elif any(
                (write.client, write.lease) != (self, lease) and write.key not in cursor.own_writes for write in writes
            ):
                if cursor.is_over or lease in self.txn.releases_at_end + self.txn.releases_at_commit:
                    raise Unspecified
                raise Fails("40001")
            elif cursor.turns.get(lease) != lease.turn:
                rewritten = {key for key, n in cursor.own_writes.items() if n != self.world.rows.get(key)}
                # A row that was deleted and inserted again may differ in another column.
                if any(
                    write.key in rewritten or write.deletes and cursor.own_writes.get(write.key) is not None
                    for write in writes
                ):
                    self.tolerated["40001"] = "a row has changed since the cursor's transaction wrote it"
                elif writes and lease.turn:
                    self.tolerated["40001"] = "own_write_fails_fetch_after_idle_loan"
