"""Savepoints, SERIALIZABLE reads, statement timeouts and sequences, each with a client that is slow or stubborn."""

import itertools
import time
from collections.abc import Iterator
from typing import Any

import ledger
import psycopg
from client import Client

SCALES, LARGE = 6000, 1500  # rows; one tablet holds the first, and no socket either result
SCHEMA = [
    "CREATE TABLE scales (id bigint PRIMARY KEY, weight bigint NOT NULL)",
    f"INSERT INTO scales SELECT id, 0 FROM generate_series(1, {SCALES}) AS id",
    "CREATE TABLE tolls (id text, part bigint, PRIMARY KEY (id, part))",
    "CREATE SEQUENCE tickets",
]
BALLAST = "ALTER TABLE tolls ADD COLUMN ballast text"


def stubborn_change(client: Client, table: str, account: int, amount: int, level: str) -> None:
    """Undoes a wrong write. If it met a conflict, still writes what it had computed, which must fail too."""
    write = f"UPDATE {table} SET balance = %s WHERE id = %s"
    balance = client.value(f"SELECT balance FROM {table} WHERE id = %s", account)
    time.sleep(client.random.choice([0, 0.05]))
    client.sql("SAVEPOINT attempt")
    try:
        client.sql(write, balance + 1, account)
    except psycopg.errors.SerializationFailure:
        pass
    client.sql("ROLLBACK TO attempt")
    client.sql(write, balance + amount, account)


def saver(client: Client) -> Iterator[None]:
    return ledger.teller(client, stubborn_change, ["REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE"])


def inspector(client: Client) -> Iterator[None]:
    """A slow SERIALIZABLE audit. It never commits: what it was shown must agree even so."""
    while True:
        with client.op("audit") as op:
            client.sql("BEGIN ISOLATION LEVEL SERIALIZABLE")
            rows = client.sql(ledger.PARTS[1])
            time.sleep(client.random.choice([0.1, 1]))
            op.data["rows"] = rows + client.sql(ledger.PARTS[2]) + client.sql(ledger.PARTS[0])
            client.sql("ROLLBACK")
        time.sleep(0.7)
        yield


def slowly(client: Client, query: str, nap: float) -> list[Any]:
    """Takes the first row, and the rest after a nap."""
    assert client.connection
    rows = client.connection.cursor().stream(query.encode())
    first = list(itertools.islice(rows, 1))
    time.sleep(nap)
    return [row[0] for row in itertools.chain(first, rows)]


def weigher(client: Client) -> Iterator[None]:
    """One SERIALIZABLE statement, outside a block, over rows that always add up to nothing."""
    while True:
        with client.op("weigh") as op:
            client.sql("SET default_transaction_isolation = serializable")
            weights = slowly(client, f"SELECT weight, repeat('x', 5000) FROM scales WHERE id BETWEEN 1 AND {SCALES}", 3)
            op.data.update(count=len(weights), total=sum(weights))
        yield


def tipper(client: Client) -> Iterator[None]:
    while True:
        with client.op("tip"):
            client.sql(
                f"UPDATE scales SET weight = weight + CASE id WHEN 1 THEN 1 ELSE -1 END WHERE id IN (1, {SCALES})"
            )
        time.sleep(0.1)
        yield


def payer(client: Client) -> Iterator[None]:
    """Inserts under a timeout that falls about the commit, or while the client is slow to take the rows."""
    while True:
        large = client.random.random() < 0.02
        size, milliseconds = (LARGE, 700) if large else (client.random.choice([1, 3]), client.random.randint(1, 40))
        with client.op("toll", id=client.new_id(), size=size, expected=["57014"]) as op:
            client.sql(f"SET statement_timeout = {milliseconds}")
            rows = f"SELECT '{op['id']}', part FROM generate_series(1, {size}) AS part" if size > 1 else None
            insert = "INSERT INTO tolls " + (rows or f"VALUES ('{op['id']}', 1)")
            op.committing()
            slowly(client, insert + " RETURNING part" + ", repeat('x', 10000)" * large, 1 if large else 0)
        yield


def glutton(client: Client) -> Iterator[None]:
    """Inserts large rows. Some statements need too much memory: for all their rows, or only for the last."""
    while True:
        size, last = client.random.choice([(2, 1), (10, 1), (300, 1), (3, 1000)])
        with client.op("toll", id=client.new_id(), size=size) as op:
            width = f"length(repeat('x', CASE part WHEN {size} THEN {last * 200_000} ELSE 1 END))"
            ballast = f"repeat(md5(part::text), 6000) || {width}"
            op.committing()
            client.sql(
                f"INSERT INTO tolls SELECT %s, part, {ballast} FROM generate_series(1, {size}) AS part", op["id"]
            )
        time.sleep(1)
        yield


def taker(client: Client) -> Iterator[None]:
    while True:
        with client.op("ticket") as op:
            op.data["values"] = [
                value for (value,) in client.sql("SELECT nextval('tickets') FROM generate_series(1, 20)")
            ]
        yield


def restarter(client: Client) -> Iterator[None]:
    """Each restart is far above every value so far."""
    for step in itertools.count(1):
        with client.op("restart"):
            client.sql(f"ALTER SEQUENCE tickets RESTART WITH {step * 10**9}")
        time.sleep(0.5)
        yield


def read_all(client: Client) -> Iterator[None]:
    return client.read_until_ok("tolls", "SELECT id, count(*) FROM tolls GROUP BY id")
