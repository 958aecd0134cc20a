"""The statements of a story. Each has its SQL, and says what it does to the model and which lines it answers."""

from collections.abc import Callable
from dataclasses import dataclass, replace

from .model import (
    EXCLUSIVE,
    NO_ID,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE,
    SHARED,
    Cursor,
    Fails,
    Unspecified,
    keys_of,
)


@dataclass(frozen=True)
class Statement:
    # `{t}` stands for a table, and an argument `{name}` for a token.
    sql: str
    args: tuple
    effect: Callable
    # All that it may lease.
    keys: frozenset = frozenset()
    revives: bool = False
    token: str | None = None


def statement(sql, *args, **options):
    return lambda effect: Statement(sql, args, effect, **options)


@dataclass(frozen=True)
class Where:
    """One key, a list of keys, a closed range, or with no ids the whole table."""

    table: str
    ids: tuple = ()
    is_range: bool = False

    @property
    def keys(self):
        return keys_of(
            self.table, range(self.ids[0], self.ids[1] + 1) if self.is_range else self.ids or (NO_ID, 1, 2, 3, 4)
        )

    @property
    def name(self):
        return "{" + self.table + "}"

    @property
    def sql(self):
        return ["", " WHERE id = $1", " WHERE id BETWEEN $1 AND $2" if self.is_range else " WHERE id IN ($1, $2)"][
            len(self.ids)
        ]

    @property
    def next_parameter(self):
        return f"${len(self.ids) + 1}"


def lines(rows):
    return [f"{id}|{n}" for (_, id), n in rows.items()]


def truth(value):
    return ["t" if value else "f"]


def require(condition):
    if not condition:
        raise Unspecified


# Transactions


def begin(level):
    @statement(f"BEGIN ISOLATION LEVEL {level}")
    def effect(client):
        require(not client.txn.is_block and client.txn.snapshot is None)
        client.txn.is_block, client.txn.level = True, level

    return effect


def end(word):
    @statement(word, revives=True)
    def effect(client):
        require(client.txn.is_block)
        client.commit() if word == "COMMIT" and not client.txn.failed else client.rollback()

    return effect


@statement("SAVEPOINT s")
def savepoint(client):
    txn = client.txn
    require(txn.is_block)
    leases = dict(txn.locks), set(txn.unsure), dict(txn.table_locks), set(txn.queries_standing)
    txn.savepoints.append(
        (dict(txn.writes), list(txn.releases_at_commit), dict(client.cursors), len(txn.advisory), leases)
    )


@statement("ROLLBACK TO s", revives=True)
def rollback_to(client):
    txn = client.txn
    require(txn.savepoints)
    writes, releases, cursors, locks, leases = txn.savepoints[-1]
    if txn.level != SERIALIZABLE:
        txn.locks, txn.unsure, txn.table_locks, txn.queries_standing = (own.copy() for own in leases)
    del txn.advisory[locks:]
    txn.writes, txn.releases_at_commit, txn.failed = dict(writes), list(releases), False
    client.cursors = {name: cursor for name, cursor in client.cursors.items() if cursors.get(name) is cursor}


@statement("RELEASE s")
def release_savepoint(client):
    require(client.txn.savepoints)
    client.txn.savepoints.pop()


@statement("SELECT 1")
def select_one(client):
    client.take_snapshot()
    return ["1"]


@statement("SELECT 1 / (random() * 0)::int")
def divide_by_zero(client):
    client.take_snapshot()
    raise Fails("22012")


def lock_table(table, mode, waits):
    where = Where(table)

    @statement(f"LOCK TABLE {where.name} IN {mode} MODE" + " NOWAIT" * (not waits), keys=where.keys)
    def effect(client):
        require(client.txn.is_block and table not in client.txn.table_locks)
        require(not any(lease.keys & where.keys for lease in client.carried()))
        yield from client.lock(where.keys, SHARED if mode == "SHARE" else EXCLUSIVE, waits)
        client.txn.table_locks[table] = mode

    return effect


# Reads


def select(where, order="id"):
    """An order that the key does not give takes it off the path of a lookup."""

    @statement(f"SELECT id, n FROM {where.name}{where.sql} ORDER BY {order}", *where.ids, keys=where.keys)
    def effect(client):
        rows = yield from client.read(where.keys)
        client.show(where.keys)
        return lines(rows)

    return effect


def select_for(where, mode, waits):
    clause = ("UPDATE" if mode == EXCLUSIVE else "SHARE") + " NOWAIT" * (not waits)

    @statement(f"SELECT id, n FROM {where.name}{where.sql} ORDER BY id FOR {clause}", *where.ids, keys=where.keys)
    def effect(client):
        return lines((yield from lock_where(client, where, mode, waits)))

    return effect


def lock_where(client, where, mode=EXCLUSIVE, waits=True):
    require(not (where.is_range and client.txn.level == REPEATABLE_READ))
    client.txn.tables_read.add(where.table)
    rows = yield from client.lock_rows(where.keys, mode, waits)
    client.show(where.keys)
    return rows


# Writes


def note_write(client, table):
    """The holder of a SHARE lock that writes keeps out those that find no row, too."""
    if client.txn.table_locks.get(table) == "SHARE":
        require(not client.holders(keys_of(table, [NO_ID]), EXCLUSIVE))
        client.txn.unsure.add((table, NO_ID))


def update(where, amount, releases=False):
    """A negative amount breaks the table's CHECK."""
    returning = " RETURNING id, n" + ", lease_release()" * releases
    sql = f"UPDATE {where.name} SET n = n + {where.next_parameter}{where.sql}{returning * (len(where.ids) == 1)}"

    @statement(sql, *where.ids, amount, keys=where.keys)
    def effect(client):
        require(not releases or client.attached)
        note_write(client, where.table)
        rows = {key: n + amount for key, n in (yield from lock_where(client, where)).items()}
        if any(n < 0 for n in rows.values()):
            raise Fails("23514")
        for key, n in rows.items():
            client.write(key, n)
        released = f"|{release_all(client, by_write=True)}" if releases and rows else ""
        return [line + released for line in lines(rows) if len(where.ids) == 1] + [f"AFFECTS {len(rows)}"]

    return effect


def delete(where):
    @statement(f"DELETE FROM {where.name}{where.sql}", *where.ids, keys=where.keys)
    def effect(client):
        note_write(client, where.table)
        rows = yield from lock_where(client, where)
        for key in rows:
            client.write(key, None)
        return [f"AFFECTS {len(rows)}"]

    return effect


def insert(table, id, n, on_conflict=""):
    clause = {"": "", "skip": " ON CONFLICT DO NOTHING", "add": " ON CONFLICT (id) DO UPDATE SET n = r.n + excluded.n"}
    key = (table, id)

    @statement(f"INSERT INTO {{{table}}} AS r VALUES ($1, $2, $1){clause[on_conflict]}", id, n, keys=frozenset([key]))
    def effect(client):
        note_write(client, table)
        client.take_snapshot()
        was_held = key in client.txn.locks
        if on_conflict == "skip" and is_only_locked(client, key):
            require(client.txn.level != REPEATABLE_READ or not client.world.writes_since(client.txn.time, [key]))
            yield from client.lock(keys_of(table, [NO_ID]), SHARED)
            return ["AFFECTS 0"]
        yield from client.lock(frozenset([key]), EXCLUSIVE)
        client.show(frozenset([key]))
        old = client.latest(key)
        # What a newer row does to a snapshot's insert is PostgreSQL's to judge, in tests/stories.
        require(
            client.txn.level != REPEATABLE_READ
            or key in client.txn.writes
            or not client.world.writes_since(client.txn.time, [key])
        )
        if old is not None and not on_conflict:
            raise Fails("23505")
        if old is not None and on_conflict == "skip":
            if not was_held and client.txn.level != SERIALIZABLE and client.txn.locks.pop(key, None):
                client.txn.locks.setdefault((table, NO_ID), SHARED)
            return ["AFFECTS 0"]
        client.write(key, n + (old or 0))
        return ["AFFECTS 1"]

    return effect


def is_only_locked(client, key):
    """Others have the row under transaction leases, and have neither written it nor locked its table."""
    if client.txn.level == SERIALIZABLE or client.latest(key) is None or client.world.live_leases({key}):
        return False
    holders = client.holders(frozenset([key]), EXCLUSIVE)
    if not holders or any(key in other.txn.writes or key[0] in other.txn.table_locks for other in holders):
        return False
    require(not client.carried())
    return True


def table_lockers(client, table):
    return {
        other: other.txn.table_locks[table] for other in client.others() if other.txn and table in other.txn.table_locks
    }


def update_even(table, amount):
    return update_found(table, amount, "n % 2 = 0", lambda key, n: n % 2 == 0)


def update_found(table, amount, condition, passes, *args):
    """Finds its rows at a snapshot, and tests them again once it has them."""
    whole, empty_key = keys_of(table), keys_of(table, [NO_ID])

    @statement(f"UPDATE {{{table}}} SET n = n + $1 WHERE {condition}", amount, *args, keys=whole)
    def effect(client):
        lockers = table_lockers(client, table)
        require(client.txn.level != SERIALIZABLE and "SHARE" not in lockers.values())
        require(not lockers or client.txn.level != REPEATABLE_READ and not client.carried())
        note_write(client, table)
        yield from client.await_keys(empty_key, SHARED)
        found = frozenset(key for key, n in (yield from client.read(whole)).items() if passes(key, n))
        since = client.world.time
        if not found:
            yield from client.lock(empty_key, SHARED)
        rows = yield from client.lock_rows(found, EXCLUSIVE)
        # A row that was deleted meanwhile may make it start again.
        require(not any(write.deletes for write in client.world.writes_since(since, found)))
        client.show(found)
        rows = {key: n + amount for key, n in rows.items() if passes(key, n)}
        for key, n in rows.items():
            client.write(key, n)
        return [f"AFFECTS {len(rows)}"]

    return effect


def copy_row(table, id, source):
    """A write that reads another table."""
    target, origin = Where(table, (id,)), Where(source, (id,))
    sql = f"UPDATE {target.name} SET n = n + coalesce((SELECT n FROM {origin.name} WHERE id = $1), 0) WHERE id = $1"

    @statement(sql, id, keys=target.keys | keys_of(source))
    def effect(client):
        txn = client.txn
        require(txn.level != SERIALIZABLE)
        note_write(client, table)
        starts_again = table_lockers(client, table)
        if "ACCESS EXCLUSIVE" in table_lockers(client, source).values():
            require(source not in txn.tables_read and txn.level != REPEATABLE_READ and not client.carried())
            yield from client.await_keys(keys_of(source, [NO_ID]), SHARED)
        require(not any(other.wanted >= keys_of(source) for other in client.world.waiting if other is not client))
        require(client.visible(target.keys))
        added = yield from client.read(origin.keys)
        since = client.world.time
        rows = yield from lock_where(client, target)
        require(not any(write.deletes for write in client.world.writes_since(since, target.keys)))
        if starts_again:
            require(txn.level != REPEATABLE_READ)
            added = client.visible(origin.keys)
        for key, n in rows.items():
            client.write(key, n + sum(added.values()))
        return [f"AFFECTS {len(rows)}"]

    return effect


# Through an index. A row's code is its id.


def without_leases(own):
    """The model knows no index, and so not which leases a way through one meets or takes."""

    def effect(client):
        require(not client.carried() and client.txn.level == READ_COMMITTED)
        return own.effect(client)

    return replace(own, effect=effect)


def select_by_code(where):
    own = select(where)
    return without_leases(replace(own, sql=own.sql.replace("WHERE id", "WHERE code")))


def select_by_n(table):
    own = select(Where(table))
    return without_leases(replace(own, sql=own.sql.replace("ORDER", "WHERE n BETWEEN 0 AND 9999 AND code > 0 ORDER")))


def update_by_code(table, id, amount):
    return without_leases(update_found(table, amount, "code = $2", lambda key, n: key == (table, id), id))


def upsert_by_code(table, id, amount):
    own = insert(table, id, amount, "add")

    def effect(client):
        since = client.world.time
        answer = yield from own.effect(client)
        # If its row is deleted while it waits, it starts again, behind any other that waits. So does PostgreSQL's.
        was_deleted = any(write.deletes for write in client.world.writes_since(since, own.keys))
        require(not (was_deleted and len(client.world.waiting) > 1))
        return answer

    return without_leases(replace(own, sql=own.sql.replace("(id)", "(code)"), effect=effect))


# Cursors


def declare(name, where, is_held, order="id"):
    sql = (
        f"DECLARE {name} CURSOR {'WITH HOLD ' * is_held}FOR SELECT id, n FROM {where.name}{where.sql} ORDER BY {order}"
    )

    @statement(sql, *where.ids, keys=where.keys)
    def effect(client):
        txn = client.txn
        require(name not in client.cursors and (is_held or txn.is_block))
        client.take_over_for(where.keys)
        leases = [lease for lease in client.carried() if lease.keys & where.keys]
        # It may read now, or only when its rows are asked for.
        require(all(lease.live and lease.user is client for lease in leases))
        require(
            txn.level != REPEATABLE_READ
            or txn.snapshot is None
            or not any(client.world.writes_since(txn.time, lease.keys) for lease in leases)
        )
        if txn.level == SERIALIZABLE:
            require(not client.holders(where.keys, SHARED) and not client.world.waiting)
            txn.unsure |= where.keys.difference(*(lease.keys for lease in leases))
        txn.may_rely_on |= {lease: lease.turn for lease in leases}
        txn.tables_read.add(where.table)
        rows = lines(client.visible(where.keys))
        turns = {lease: lease.turn for lease in client.carried() if lease.user is client}
        client.cursors[name] = Cursor(where.keys, rows, txn.time, is_held, txn.level, turns, dict(txn.writes), txn)

    return effect


def fetch(name, count):
    @statement(f"FETCH {count} FROM {name}")
    def effect(client):
        cursor = client.cursors.get(name)
        require(cursor and cursor.rows is not None)
        client.take_over_for(cursor.keys)
        try:
            client.check_cursor(cursor)
        except Fails:
            cursor.rows = None
            raise
        rows, cursor.rows = cursor.rows[:count], cursor.rows[count:]
        cursor.is_over = len(rows) < count
        return rows

    return effect


def close(name):
    @statement(f"CLOSE {name}")
    def effect(client):
        # One whose FETCH has failed may be gone.
        require(name in client.cursors and client.cursors.pop(name).rows is not None)

    return effect


# Explicit leases


def acquire(name, where, mode=EXCLUSIVE, attach=True, has_request_id=False, waits=True, then="", is_default=False):
    """`then` is "fails" for a statement that fails after its grant, and "tries" for NULL in place of an error."""
    function = "lease_try_acquire" if then == "tries" else "lease_acquire"
    keys = "_range('" + where.name + "', $1::int, $2::int + 1" if where.is_range else f"('{where.name}', $1::int"
    terms = f"mode => '{mode}', ttl => '1 hour', wait => '{'1 min' if waits else '0s'}'"
    terms += "" if is_default else f", attach => {attach}"
    call = f"{function}{keys}, {terms}" + f", request_id => '{{t}} {name}'" * has_request_id + ")"

    @statement(f"SELECT 1 / ({call} * 0)" if then == "fails" else f"SELECT {call}", *where.ids, keys=where.keys)
    def effect(client):
        require(name not in client.world.leases)
        attached = list(client.attached)
        try:
            lease = yield from client.acquire(name, where.keys, mode, attach, has_request_id, waits)
        except Fails as failure:
            if then == "tries" and failure.args == ("55P03",):
                require(client.is_last_statement)
                client.take_snapshot()
                return ["NULL"]
            raise
        client.take_snapshot()
        if then == "fails":
            client.attached, lease.live, lease.user = attached, has_request_id, None
            raise Fails("22012")
        return [f"= {name}"]

    return effect


def acquire_again(name, where):
    """With the request's id, as after a lost connection."""
    sql = (
        f"SELECT lease_acquire('{where.name}', $1::int, ttl => '1 hour', attach => true, request_id => '{{t}} {name}')"
    )

    @statement(sql, *where.ids)
    def effect(client):
        lease = client.world.leases.get(name)
        require(lease and lease.live and lease.has_request_id and lease.keys == where.keys and lease.mode == EXCLUSIVE)
        require(all(own is lease and own in client.attached for own in client.carried() if own.keys & lease.keys))
        require(
            lease not in client.txn.releases_at_commit + client.txn.releases_at_end
            and not where.keys & (set(client.txn.locks) | client.txn.unsure)
        )
        require(client.txn.relies_on.get(lease, lease.turn) == lease.turn)
        client.take_snapshot()
        client.claim(lease)
        client.attached += [lease] * (lease not in client.attached)
        return [f"= {name}"]

    return effect


def named_call(function, name, where):
    """The form of a call that names a lease by a key and its token. The effect is given the lease."""

    def decorate(effect):
        @statement(
            f"SELECT {function}('{where.name}', $1::int, $2::bigint)", where.ids[0], "{" + name + "}", token=name
        )
        def checked(client):
            lease = client.world.leases[name]
            answer = effect(client, lease)
            client.take_snapshot()
            return answer

        return checked

    return decorate


def use(name, where):
    @named_call("lease_use", name, where)
    def effect(client, lease):
        txn = client.txn
        require(txn.is_block and lease.mode == EXCLUSIVE and lease not in txn.releases_at_end + txn.releases_at_commit)
        require(all(own is lease for own in client.carried() if own.keys & lease.keys))
        require(not lease.keys & (set(txn.locks) | txn.unsure))
        if not lease.live or txn.relies_on.get(lease, lease.turn) != lease.turn:
            raise Fails("55L01")
        require(lease not in client.attached or client.has(lease))
        # Its last user, too, passes one that has acquired it again and not yet read.
        if lease.user is client:
            lease.turn += any(lease in other.attached and other.has(lease) for other in client.others())
        client.take_over(lease)
        client.rely_on(lease)
        txn.borrowed.append(lease)
        return ["t"]

    return effect


def use_and_update(name, where):
    """Both in one statement."""
    first, second = use(name, where), update(Where(where.table, where.ids[:1]), 1)
    sql = f"WITH held AS ({first.sql}) UPDATE {where.name} SET n = n + 1 FROM held WHERE id = $1 RETURNING id, n"

    @statement(sql, *first.args, keys=second.keys, token=name)
    def effect(client):
        first.effect(client)
        return (yield from second.effect(client))

    return effect


def renew(name, where):
    @named_call("lease_renew", name, where)
    def effect(client, lease):
        if not lease.live:
            raise Fails("55L01")
        return ["t"]

    return effect


def release(name, where):
    return named_call("lease_release", name, where)(lambda client, lease: truth(client.release(lease)))


def release_all(client, by_write=False):
    require(not client.txn.borrowed)
    return sum([client.release(lease, by_write) for lease in client.attached])


@statement("SELECT lease_release()")
def release_attached(client):
    client.take_snapshot()
    return [str(release_all(client))]


@statement("SELECT lease_renew()")
def renew_attached(client):
    require(not client.txn.releases_at_end + client.txn.releases_at_commit + client.txn.borrowed)
    require(all(client.has(lease) or not lease.live for lease in client.attached))
    client.take_snapshot()
    if not all(lease.live for lease in client.attached):
        raise Fails("55L01")
    return [str(len(client.attached))]


def revoke(where):
    @statement(f"SELECT lease_revoke('{where.name}', $1::int)", *where.ids)
    def effect(client):
        found = client.world.live_leases(where.keys)
        # The rest of a range may stay taken until its term is over. Transactions' leases are not revoked here.
        require(all(len(lease.keys) == 1 for lease in found) and not client.txn.is_block and client.is_alone)
        require(
            not any(other.txn and where.keys & (set(other.txn.locks) | other.txn.unsure) for other in client.others())
        )
        require(found or not client.world.waiting)
        for lease in found:
            client.end_lease(lease)
        return truth(found)

    return effect


# Advisory locks


def advisory_call(function, id, mode):
    """The table's name keeps it apart from the locks of other stories."""
    sql = f"SELECT {function}{'_shared' * (mode == SHARED)}(hashtext('{{t}}'), $1::int)"
    return statement(sql, id, keys=keys_of("advisory", [id]))


def advisory_lock(id, mode, for_session, waits):
    key = ("advisory", id)

    @advisory_call(f"pg_{'try_' * (not waits)}advisory_{'xact_' * (not for_session)}lock", id, mode)
    def effect(client):
        is_taken = True
        try:
            if not {(key, mode), (key, EXCLUSIVE)} & set(client.advisory_locks()):
                require(not client.world.waiting or not client.advisory_locks())
                yield from client.await_keys(frozenset([key]), mode, waits)
            (client.advisory if for_session else client.txn.advisory).append((key, mode))
        except Fails:
            is_taken = False
        client.take_snapshot()
        return [""] if waits else truth(is_taken)

    return effect


def advisory_unlock(id, mode):
    @advisory_call("pg_advisory_unlock", id, mode)
    def effect(client):
        client.take_snapshot()
        if was_held := (lock := (("advisory", id), mode)) in client.advisory:
            client.advisory.remove(lock)
        return truth(was_held)

    return effect


@statement("SELECT pg_advisory_unlock_all()")
def advisory_unlock_all(client):
    client.take_snapshot()
    client.advisory = []
    return [""]
