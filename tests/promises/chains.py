"""Lease workload. Each row is a text to which writers append unique marks, so it spells out the order of its writes.

Appends are blind: nothing but the lease stands between a stale holder and the row. A read is recorded as the length
and checksum of the text, which names one place in the final text.
"""

import time
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from client import Client
from record import Op

CONTENDED = 24
KEPT = 4  # further keys, each leased by one client for as long as it can
APPEND = "UPDATE {} SET marks = marks || %s WHERE id = %s RETURNING id"
APPEND_AND_RELEASE = "UPDATE chains SET marks = marks || %s WHERE id = %s RETURNING lease_release()"
USE_AND_APPEND = """WITH held AS (SELECT lease_use('chains', %s, %s))
    UPDATE chains SET marks = marks || %s FROM held WHERE id = %s RETURNING id"""
READ = "SELECT marks FROM {} WHERE id = %s"
SCHEMA = [
    "CREATE TABLE chains (id bigint PRIMARY KEY, marks text NOT NULL)",
    f"INSERT INTO chains SELECT id, '' FROM generate_series(0, {CONTENDED + KEPT - 1}) AS id",
]
FINAL = {"chains": "SELECT id, marks FROM chains"}
Keys = Callable[[Client], list[int]]  # the rows to contend for next, in order


def contended(client: Client) -> list[int]:
    return list(range(CONTENDED))


def table(key: int) -> str:
    """The same clients also work on rows of `tide`, whose keys are far higher."""
    return "chains" if key < CONTENDED + KEPT else "tide"


def place(marks: str) -> list[int]:
    return [len(marks), zlib.crc32(marks.encode())]


def acquire(client: Client, keys: list[int], mode: str, ttl: float, attach: bool, **data: Any) -> Op:
    low, high = keys[0], keys[-1] + 1
    terms = f"mode => '{mode}', ttl => '{int(ttl * 1000)}ms', wait => '2s', attach => {attach}"
    with client.op("acquire", keys=keys, mode=mode, ttl=ttl, **data) as op:
        if high == low + 1:
            op.data["token"] = client.value(f"SELECT lease_acquire('{table(low)}', %s, {terms})", low)
        else:
            op.data["token"] = client.value(f"SELECT lease_acquire_range('{table(low)}', %s, %s, {terms})", low, high)
    return op


def renew(client: Client, key: int, token: int) -> Op:
    with client.op("renew", key=key, token=token) as op:
        assert client.value(f"SELECT lease_renew('{table(key)}', %s, %s)", key, token) is True
    return op


def use(client: Client, key: int, token: int) -> None:
    client.sql("BEGIN")
    assert client.value(f"SELECT lease_use('{table(key)}', %s, %s)", key, token) is True


def read(client: Client, key: int, token: int | None, pooled: bool = False) -> Op:
    with client.op("read", key=key, token=token) as op:
        if pooled and token:
            use(client, key, token)
        op.data["place"] = place(client.value(READ.format(table(key)), key))
        if pooled:
            client.sql("COMMIT")
    return op


def append(client: Client, key: int, token: int | None, pooled: bool = False, stall: float = 0, **data: Any) -> Op:
    """With `stall`, the client freezes between its write and its COMMIT."""
    with client.op("append", key=key, token=token, mark=client.new_id(), **data) as op:
        if pooled and token:
            use(client, key, token)
        elif stall:
            client.sql("BEGIN")
        else:
            op.committing()
        assert client.sql(APPEND.format(table(key)), op["mark"] + ",", key) == [(key,)]
        if pooled or stall:
            time.sleep(stall)
            client.commit(op)
    return op


def hold(client: Client, user: Client, lease: Op) -> None:
    """Acts under the lease until the first error, and sometimes sleeps past its term."""
    token, pooled, shared = lease["token"], user is not client, lease["mode"] == "shared"
    for step in ["read", *client.random.choices(["append", "append", "read", "renew"], k=3)]:
        key = client.random.choice(lease["keys"])
        nap = lease["ttl"] * 1.5 if lease["ttl"] < 1 and client.random.random() < 0.15 else 0
        if step == "append" and client.random.random() < 0.5:
            op = append(user, key, token, pooled, stall=nap, shared=shared)
        else:
            time.sleep(nap)
            if step == "append":
                op = append(user, key, token, pooled, shared=shared)
            else:
                op = read(user, key, token, pooled) if step == "read" else renew(user, key, token)
        if not op.ok:
            return


def holder(client: Client, keys: Keys = contended) -> Iterator[None]:
    """Takes row and range leases in both modes, and uses them attached or through another node."""
    pool, random = client.sibling("p"), client.random
    while True:
        pool.roam()
        rows, width = keys(client), random.choice([1, 1, 1, 3])
        first, attach = random.randrange(len(rows) - width + 1), random.random() < 0.5
        low = rows[first]
        mode = "shared" if random.random() < 0.2 else "exclusive"
        lease = acquire(client, rows[first : first + width], mode, random.choice([0.15, 0.4, 3]), attach)
        if lease.ok:
            hold(client, client if attach else pool, lease)
            with client.op("release", key=low, token=lease["token"]) as release:
                if attach:
                    client.sql("SELECT lease_release()")
                else:
                    client.sql(f"SELECT lease_release('{table(low)}', %s, %s)", low, lease["token"])
            if not release.ok:
                client.close()
        yield


def acquire_and_read(client: Client, key: int, ttl: float) -> Op:
    """Sends both in one message or one pipeline, and records them as two operations."""
    lease = f"SELECT lease_acquire('chains', {key}, ttl => '{int(ttl * 1000)}ms', wait => '2s')"
    with client.op("acquire", keys=[key], mode="exclusive", ttl=ttl) as op:
        assert client.connection
        query = READ.format("chains").encode()
        if client.random.random() < 0.5:
            cursor = client.connection.execute(lease.encode() + b"; " + query % str(key).encode(), prepare=False)
            ((op.data["token"],),) = cursor.fetchall()
            cursor.nextset()
        else:
            with client.pipeline():
                grant, cursor = client.connection.execute(lease.encode()), client.connection.execute(query, [key])
            ((op.data["token"],),) = grant.fetchall()
        ((marks,),) = cursor.fetchall()
    if op.ok:
        seen = {"key": key, "token": op["token"], "place": place(marks)}
        client.record.ops.append(Op("read", op.start, op.end, "ok", op.node, seen))
    return op


def sprinter(client: Client) -> Iterator[None]:
    """Updates a row in two round trips, and sometimes sleeps past its term between them."""
    while True:
        key, ttl = client.random.randrange(CONTENDED), client.random.choice([0.15, 0.4, 3])
        op = acquire_and_read(client, key, ttl)
        if op.ok:
            token = op["token"]
            time.sleep(ttl * client.random.uniform(0.9, 1.6) if ttl < 1 and client.random.random() < 0.2 else 0)
            client.record.begin("release", client.node, key=key, token=token).finish("ok")
            with client.op("append", key=key, token=token, mark=client.new_id()) as op:
                op.committing()
                client.value(APPEND_AND_RELEASE, op["mark"] + ",", key)
            if op.ok and client.random.random() < 0.2:
                with client.op("revive", key=key, token=token):
                    client.sql("SELECT lease_renew('chains', %s, %s)", key, token)
        if not op.ok:
            client.close()  # it may still have the lease attached
        yield


def usurper(client: Client) -> Iterator[None]:
    """Uses a lease on a second connection while the first has a write open, then commits the first."""
    second = client.sibling("p")
    while True:
        second.roam()
        key = client.random.randrange(CONTENDED)
        lease = acquire(client, [key], "exclusive", 1, attach=False)
        if lease.ok:
            token = lease["token"]
            with client.op("append", key=key, token=token, mark=client.new_id(), contested=True) as op:
                use(client, key, token)
                client.sql(APPEND.format(table(key)), op["mark"] + ",", key)
                op.data["superseded"] = append(second, key, token, pooled=True).ok
                client.commit(op)
            with client.op("release", key=key, token=token):
                client.sql("SELECT lease_release('chains', %s, %s)", key, token)
        time.sleep(0.1)
        yield


def use_and_append(client: Client, key: int, token: int, **data: Any) -> Op:
    with client.op("append", key=key, token=token, mark=client.new_id(), **data) as op:
        op.committing()
        assert client.sql(USE_AND_APPEND, key, token, op["mark"] + ",", key) == [(key,)]
    return op


def borrower(client: Client) -> Iterator[None]:
    """Uses a token in one statement. If its outcome is unknown, whatever the next user does not see is never saved."""
    pool, random = client.sibling("p"), client.random
    while True:
        pool.roam()
        key, shared = random.randrange(CONTENDED - 1), random.random() < 0.1
        keys, ttl = random.choice([[key], [key], [key, key + 1]]), random.choice([0.15, 3])
        lease = acquire(client, keys, "shared" if shared else "exclusive", ttl, attach=False)
        for _ in range(3 * lease.ok):
            time.sleep(random.choice([0, 0, 0, 0.2]))
            op = use_and_append(pool, key, lease["token"], shared=shared)
            if op.may_be_saved and not op.ok:
                with client.op("recheck"):
                    use(client, key, lease["token"])
                    op.data["superseded"] = op["mark"] not in client.value(READ.format("chains"), key).split(",")
                    client.sql("COMMIT")
        if lease.ok:
            with client.op("release", key=key, token=lease["token"]):
                client.sql("SELECT lease_release('chains', %s, %s)", key, lease["token"])
        yield


def bystander(client: Client, keys: Keys = contended) -> Iterator[None]:
    """Reads and writes the same rows with no explicit lease."""
    while True:
        key = client.random.choice(keys(client))
        read(client, key, None)
        append(client, key, None)
        key = client.random.choice(keys(client))
        with client.op("append", key=key, token=None, mark=client.new_id()) as op:
            client.sql("BEGIN")
            op.data["after"] = place(client.value(READ.format(table(key)) + " FOR UPDATE", key))
            time.sleep(client.random.choice([0, 0.02]))
            client.sql(APPEND.format(table(key)), op["mark"] + ",", key)
            client.commit(op)
        yield


def revoker(client: Client) -> Iterator[None]:
    """Ends whatever leases a key or a short range has."""
    while True:
        low, width = client.random.randrange(CONTENDED - 1), client.random.choice([1, 1, 2])
        with client.op("revoke", keys=list(range(low, low + width))) as op:
            call = f"lease_revoke('chains', {low})" if width == 1 else f"lease_revoke_range('chains', {low}, {low + 2})"
            op.data["found"] = client.value(f"SELECT {call}")
        time.sleep(0.03)
        yield


def keeper(client: Client) -> Iterator[None]:
    """Renews one lease through whichever node answers, for as long as it lasts."""
    while True:
        key = CONTENDED + client.random.randrange(KEPT)
        lease = acquire(client, [key], "exclusive", 5, attach=False)
        while lease.ok and renew(client, key, lease["token"]).outcome != "55L01":
            time.sleep(0.05)
            yield
        yield
