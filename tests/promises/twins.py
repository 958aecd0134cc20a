"""Two answers that must never be guessed: whether a column is unique, and whether a key is free."""

import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from client import Client

ROWS = 20_000
SCHEMA = [
    "CREATE TABLE twins (id bigint PRIMARY KEY, value bigint NOT NULL)",
    f"INSERT INTO twins SELECT id, id FROM generate_series(1, {ROWS}) AS id",
    "CREATE TABLE vacancies (id text PRIMARY KEY)",
    f"INSERT INTO vacancies SELECT md5(id::text) FROM generate_series(1, {ROWS * 3}) AS id",
]


def insist(client: Client, statement: str) -> Iterator[None]:
    while True:
        with client.op("tidy") as op:
            client.sql(statement)
        if op.ok:
            return
        yield


def duplicate(client: Client, delay: float) -> None:
    time.sleep(delay)
    with client.op("twin", expected=["23505"]):
        client.sql(f"INSERT INTO twins VALUES (0, {client.random.randint(1, ROWS)})")


def matchmaker(client: Client) -> Iterator[None]:
    """Builds a unique index while a duplicate arrives, at any moment of the build. One of the two must fail."""
    writer, seconds = client.sibling("w"), 0.1
    for number in itertools.count():
        with ThreadPoolExecutor() as pool:
            pool.submit(duplicate, writer, client.random.uniform(0, seconds * 1.2))
            with client.op("unify", expected=["23505"]) as build:
                client.sql(f"CREATE UNIQUE INDEX twins_{number} ON twins (value)")
        seconds = min(build.end - build.start, 1)
        with client.op("census", build=build.outcome) as op:
            op.data["twins"] = client.value("SELECT count(*) - count(DISTINCT value + 0) FROM twins")
            op.data["indexes"] = client.value(f"SELECT count(*) FROM pg_class WHERE relname = 'twins_{number}'")
        yield from insist(client, f"DROP INDEX IF EXISTS twins_{number}")
        yield from insist(client, "DELETE FROM twins WHERE id = 0")
        time.sleep(0.3)
        yield


def prospector(client: Client) -> Iterator[None]:
    """Tries keys that nobody has ever asked for. An owner's silence must not pass for a holder."""
    while True:
        with client.op("prospect", key=client.random.randbytes(2).hex() + client.new_id()) as op:
            op.data["token"] = client.value("SELECT lease_try_acquire('vacancies', %s, attach => false)", op["key"])
        yield
