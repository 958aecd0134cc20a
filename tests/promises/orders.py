"""An order service. Inserts race for unique codes and take serial keys, workers claim each order once, and
its indexes are dropped and built meanwhile. No order is deleted, so the final table explains every answer."""

import time
from collections.abc import Iterator
from typing import Any

from client import Client

CUSTOMERS = 32
BY_CUSTOMER = "orders_by_customer ON orders (customer, id)"
SCHEMA = [
    """CREATE TABLE orders (id bigserial PRIMARY KEY, mark text NOT NULL, code bigint UNIQUE, ref bigint UNIQUE,
        customer integer NOT NULL, taken integer NOT NULL DEFAULT 0, takers text NOT NULL DEFAULT '', note text)""",
    f"CREATE INDEX {BY_CUSTOMER}",
    "CREATE INDEX orders_waiting ON orders (taken, id)",
    "CREATE SEQUENCE cached CACHE 7",
]
INSERT = "INSERT INTO orders (mark, code, ref, customer, note) VALUES "
ROW = "(%s, %s, %s, %s, %s)"
WAITING = "SELECT id FROM orders WHERE taken = 0 ORDER BY id LIMIT {} FOR UPDATE SKIP LOCKED"
TAKE = f"UPDATE orders SET taken = 1, takers = takers || %s, customer = (customer + 1) %% {CUSTOMERS} WHERE id "
BUILDS = [
    ["DROP INDEX IF EXISTS orders_by_customer", f"CREATE INDEX {BY_CUSTOMER}"],
    ["DROP INDEX CONCURRENTLY IF EXISTS orders_by_customer", f"CREATE INDEX CONCURRENTLY {BY_CUSTOMER}"],
    ["REINDEX TABLE orders"],
    ["REINDEX TABLE CONCURRENTLY berths"],
]


def insert(client: Client, shape: str, rows: list[list[Any]]) -> list[Any]:
    """Returns the key and code of each row that went in."""
    assert client.connection
    ending = " ON CONFLICT DO NOTHING" * (shape == "yielding") + " RETURNING id, code"
    if shape != "pipeline":
        return client.sql(INSERT + ", ".join([ROW] * len(rows)) + ending, *(value for row in rows for value in row))
    with client.pipeline():
        cursors = [client.connection.execute((INSERT + ROW + ending).encode(), row) for row in rows]
    return [row for cursor in cursors for row in cursor.fetchall()]


def buyer(client: Client) -> Iterator[None]:
    """All buyers draw codes from one window, which moves with the clock."""
    random = client.random
    while True:
        shape, size = random.choice(["values", "values", "pipeline", "yielding"]), random.choice([1, 1, 3, 6])
        low, block = int(time.monotonic() * 20) * 100, random.random() < 0.25
        codes, refs = (random.sample(range(low, low + 100), size) for _ in range(2))
        with client.op(
            "order", mark=client.new_id(), shape=shape, codes=codes, refs=refs, expected=["23505"], serial=True
        ) as op:
            rows = [
                [op["mark"], *keys, random.randrange(CUSTOMERS), "n" * 200] for keys in zip(codes, refs, strict=True)
            ]
            if block:
                client.sql("BEGIN")
            else:
                op.committing()
            op.data["rows"] = insert(client, shape, rows)
            op.data["values"] = [key for key, _ in op["rows"]]
            if block and random.random() < 0.2:
                client.sql("ROLLBACK")
                op.kind = "abandon"
            elif block:
                client.commit(op)
        yield


def drawer(client: Client) -> Iterator[None]:
    """Takes values from the orders' sequence, enough to keep it busy, and from one that sessions cache."""
    while True:
        serial, count = client.random.random() < 0.8, client.random.choice([1, 1, 50])
        with client.op("draw", serial=serial) as op:
            rows = f" FROM generate_series(1, {count})" if count > 1 else ""
            name = "orders_id_seq" if serial else "cached"
            op.data["values"] = [value for (value,) in client.sql(f"SELECT nextval('{name}'){rows}")]
        yield


def take(client: Client, limit: int, block: bool) -> bool:
    """Returns whether the queue was empty. The write is blind: only the lock keeps a second taker out."""
    with client.op("take", mark=client.new_id()) as op:
        mark, waiting = op["mark"] + ",", WAITING.format(limit)
        if block:
            client.sql("BEGIN")
            op.data["ids"] = [key for (key,) in client.sql(waiting)]
            time.sleep(client.random.choice([0, 0.02]))
            assert client.connection
            client.connection.cursor().executemany((TAKE + "= %s").encode(), [(mark, key) for key in op["ids"]])
            client.commit(op)
        else:
            op.committing()
            op.data["ids"] = [key for (key,) in client.sql(TAKE + f"IN ({waiting}) RETURNING id", mark)]
    return op.ok and not op["ids"]


def worker(client: Client) -> Iterator[None]:
    while True:
        take(client, client.random.choice([1, 1, 4, 12]), client.random.random() < 0.5)
        yield


def compare(client: Client) -> bool:
    """Reads each customer's orders by a scan and through the index, in one snapshot."""
    with client.op("compare") as op:
        client.sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
        totals = "count(*), sum(id)::bigint"
        op.data["scanned"] = client.sql(f"SELECT customer + 0, {totals} FROM orders GROUP BY 1 ORDER BY 1")
        query = f"SELECT {totals} FROM orders WHERE customer = "
        op.data["indexed"] = "orders_by_customer" in str(client.sql(f"EXPLAIN {query}0"))
        found = [(customer, *client.sql(query + "%s", customer)[0]) for customer in range(CUSTOMERS)]
        op.data["found"] = [row for row in found if row[1]]
        client.sql("COMMIT")
    return op.ok


def builder(client: Client) -> Iterator[None]:
    while True:
        with client.op("build", statements=client.random.choice(BUILDS)) as op:
            for statement in op["statements"]:
                client.sql(statement)
        compare(client)
        time.sleep(0.5)
        yield


def read_all(client: Client) -> Iterator[None]:
    while not (take(client, 500, block=False) and compare(client)):
        yield
    yield from client.read_until_ok("orders", "SELECT id, mark, code, ref, takers FROM orders")
