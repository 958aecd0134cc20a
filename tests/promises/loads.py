"""Loads and definitions. One table is emptied, or dropped and made again under its name, and then filled at once.

It is always absent, empty or holds one whole load. Every step goes through another node, whose cached plans and
definitions must not reach the table's predecessor.
"""

import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
from client import Client
from record import Op

ABSENT, EMPTY = -1, 0  # any other state is the number of a load
SIZES = [1, 1, 2_000, 120_000, 120_000]  # past 100,000 rows, a COPY into an empty table fills new storage
CREATE = "CREATE TABLE loads (id bigint PRIMARY KEY, load bigint NOT NULL, twin bigint NOT NULL UNIQUE)"
CREATE_PLAIN = CREATE.replace(" UNIQUE", "")


def change(client: Client, state: int, *statements: str) -> Op:
    with client.op("load", state=state, size=0) as op:
        if len(statements) == 1:
            op.committing()
            client.sql(statements[0])
        else:
            for statement in ("BEGIN", *statements):
                client.sql(statement)
            client.commit(op)
    return op


def fill(client: Client, number: int, sizes: list[int] = SIZES, shuffled: bool = False) -> Op:
    """Some loads are rolled back, and some repeat their first key in their last line."""
    size = client.random.choice(sizes)
    ending = client.random.choice(["alone", "alone", "alone", "COMMIT", "COMMIT", "ROLLBACK", "duplicate"])
    duplicate = ending == "duplicate" and size > 1
    ids = [*range(1, size + 1), *[1] * duplicate]
    if shuffled:
        client.random.shuffle(ids)
    lines = "".join(f"{key}\t{number}\t{-line}\n" for line, key in enumerate(ids, 1))
    with client.op("load", state=number, size=size, duplicate=duplicate) as op:
        if ending in ("COMMIT", "ROLLBACK"):
            client.sql("BEGIN")
        else:
            op.committing()
        if size == 1:
            client.sql("INSERT INTO loads VALUES (1, %s, -1)", number)
        else:
            with client.connect().cursor().copy("COPY loads FROM STDIN") as copy:
                copy.write(lines)
        if ending == "COMMIT":
            client.commit(op)
        elif ending == "ROLLBACK":
            client.sql("ROLLBACK")
    return op


def look(client: Client, whole: bool, opening: tuple[str, ...] = ()) -> Op:
    with client.op("look") as op:
        for statement in opening:
            client.sql(statement)
        try:
            if whole:
                rows = client.sql("SELECT load, count(*), sum(id)::bigint FROM loads GROUP BY load")
                op.data["rows"] = rows
            else:
                rows = client.sql(f"SELECT load FROM loads WHERE {client.random.choice(['id = 1', 'twin = -1'])}")
            op.data["state"] = rows[0][0] if rows else EMPTY
        except psycopg.errors.UndefinedTable:
            op.data["state"] = ABSENT
        if opening:
            client.sql("ROLLBACK")
    return op


def loader(client: Client) -> Iterator[None]:
    crew, random = [client.sibling(name) for name in "abcd"], client.random
    for number in itertools.count(1):
        create, how = random.choice([CREATE, CREATE_PLAIN]), random.choice(["apart", "together", "truncate"])
        if how == "apart":
            emptied = change(random.choice(crew), ABSENT, "DROP TABLE IF EXISTS loads").ok
            look(random.choice(crew), whole=False)
            emptied = emptied and change(random.choice(crew), EMPTY, create).ok
        elif how == "together":
            emptied = change(random.choice(crew), EMPTY, "DROP TABLE IF EXISTS loads", create).ok
        else:
            make = create.replace("TABLE", "TABLE IF NOT EXISTS")
            emptied = change(random.choice(crew), EMPTY, make, "TRUNCATE loads").ok
        if emptied:
            look(random.choice(crew), whole=False)
            fill(random.choice(crew), number)
            look(random.choice(crew), whole=False)
            look(random.choice(crew), whole=True)
        random.choice(crew).close()
        time.sleep(random.choice([0, 0, 1]))
        yield


def probe(client: Client, load: Op) -> None:
    """Reads a load's first and last rows, some between them, and the key after them."""
    size = load["size"]
    low = client.random.choice([1, client.random.randrange(1, size - 50), size - 49])
    scattered = sorted({1, size, *client.random.sample(range(1, size), 20)})
    where, keys = client.random.choice(
        [
            (f"id = {size}", [size]),
            (f"id IN {(*scattered, size + 1)}", scattered),
            (f"id >= {low} AND id < {low + 50}", range(low, low + 50)),
        ]
    )
    with client.op("probe", where=where, state=load["state"]) as op:
        rows = client.sql(f"SELECT id, load FROM loads WHERE {where} ORDER BY id")
        op.data["intact"] = rows == [(key, load["state"]) for key in keys]


def lander(client: Client) -> Iterator[None]:
    """Takes the loader's place. The moment a large load is acknowledged, six connections read it by key."""
    crew, random = [client.sibling(name) for name in "abcdef"], client.random
    for number in itertools.count(1):
        if change(client, EMPTY, "DROP TABLE IF EXISTS loads", random.choice([CREATE, CREATE_PLAIN, CREATE_PLAIN])).ok:
            for member in crew:
                member.close()
                look(member, whole=False)
            load = fill(client, number, [100_001, 150_000], shuffled=random.random() < 0.3)
            with ThreadPoolExecutor(len(crew)) as pool:
                for _ in range(5 if load.ok and load.may_be_saved else 0):
                    list(pool.map(probe, crew, itertools.repeat(load)))
            look(client, whole=True)
        yield


def onlooker(client: Client) -> Iterator[None]:
    while True:
        look(client, whole=client.random.random() < 0.3)
        time.sleep(0.05)
        yield


def latecomer(client: Client) -> Iterator[None]:
    """Looks from a transaction that began with no table, often as its node has only just started."""
    while True:
        level = client.random.choice(["READ COMMITTED", "REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE"])
        first = client.random.choice(["SELECT 1", "SELECT pg_current_xact_id()"])
        look(client, whole=client.random.random() < 0.2, opening=(f"BEGIN ISOLATION LEVEL {level}", first))
        time.sleep(0.1)
        yield
