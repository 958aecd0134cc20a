"""Query workload. A table is joined with itself on a wide column, while statements restamp whole batches of its rows.

A batch is spread over all the table's tablets, and the rewrites keep segments flushing, merging and splitting.
"""

import hashlib
import time
from collections import defaultdict
from collections.abc import Iterator

from client import Client

ROWS, BATCHES = 30_000, 60
SCHEMA = [
    "CREATE TABLE cargo (id bigint PRIMARY KEY, batch bigint, stamp bigint, label text)",
    f"""INSERT INTO cargo SELECT id, mod(id, {BATCHES}), 0,
        {" || ".join(f"md5('{salt}' || id::text)" for salt in "abcdefgh")}
        FROM generate_series(0, {ROWS - 1}) AS id""",
]
JOIN = "FROM cargo a JOIN cargo b ON a.label = b.label"
SUMMARY = f"""SELECT a.batch, count(*), sum(a.id * b.id)::bigint,
    min(least(a.stamp, b.stamp)), max(greatest(a.stamp, b.stamp)) {JOIN} GROUP BY a.batch"""
STREAM = f"SELECT a.batch, a.id * b.id, a.stamp, b.stamp {JOIN}"


def restamper(client: Client) -> Iterator[None]:
    while True:
        with client.op("restamp", batch=client.random.randrange(BATCHES)) as op:
            op.committing()
            client.sql("UPDATE cargo SET stamp = stamp + 1 WHERE batch = %s", op["batch"])
        time.sleep(0.2)
        yield


def summarize(joined: list[tuple[int, int, int, int]]) -> list[list[int]]:
    """The same answer as SUMMARY, from rows that all travelled to the client."""
    batches = defaultdict(list)
    for batch, *row in joined:
        batches[batch].append(row)
    summary = []
    for batch, rows in batches.items():
        squares, left, right = zip(*rows, strict=True)
        summary.append([batch, len(rows), sum(squares), min(left + right), max(left + right)])
    return summary


def analyst(client: Client) -> Iterator[None]:
    while True:
        with client.op("join", workers=client.random.choice([0, 8, 8, 64])) as op:
            client.sql(f"SET leasegrid.workers = {op['workers']}")
            op.data["rows"] = summarize(client.sql(STREAM)) if client.random.random() < 0.2 else client.sql(SUMMARY)
        time.sleep(0.2)
        yield


def shuffler(client: Client) -> Iterator[None]:
    """Joins without a break. A few of these fill the lab's links."""
    while True:
        with client.op("join", workers=client.random.choice([8, 64])) as op:
            client.sql(f"SET leasegrid.workers = {op['workers']}")
            op.data["rows"] = client.sql(SUMMARY)
        yield


def sorter(client: Client) -> Iterator[None]:
    """Fetches the whole table: as it comes, by key, or in an order that takes sorted runs from every worker."""
    orders: dict[str, list[int] | None] = {
        "": None,
        "ORDER BY id": list(range(ROWS)),
        "ORDER BY batch DESC, id": sorted(range(ROWS), key=lambda key: -(key % BATCHES)),
        "ORDER BY label": sorted(range(ROWS), key=lambda key: hashlib.md5(f"a{key}".encode()).hexdigest()),
    }
    while True:
        with client.op("scan", order=client.random.choice(list(orders))) as op:
            client.sql(f"SET leasegrid.workers = {client.random.choice([0, 8, 64])}")
            rows = client.sql(f"SELECT batch, id, stamp FROM cargo {op['order']}")
            op.data["rows"] = summarize([(batch, key * key, stamp, stamp) for batch, key, stamp in rows])
            op.data["ordered"] = orders[op["order"]] in (None, [key for _, key, _ in rows])
        time.sleep(0.3)
        yield


def dawdler(client: Client) -> Iterator[None]:
    """Takes a scan or a join slowly through a cursor, so that workers fail after its first row."""
    queries = [STREAM, STREAM + " ORDER BY a.id", "SELECT batch, id * id, stamp, stamp FROM cargo"]
    while True:
        with client.op("join", query=client.random.choice(queries)) as op:
            client.sql(f"BEGIN; DECLARE slow CURSOR FOR {op['query']}")
            rows = []
            while page := client.sql("FETCH 3000 FROM slow"):
                rows += page
                time.sleep(client.random.uniform(0, 0.8))
            client.sql("COMMIT")
            op.data.update(rows=summarize(rows), ordered=True)
            if "ORDER BY" in op["query"]:
                op.data["ordered"] = rows == sorted(rows, key=lambda row: row[1])
        yield


def peeker(client: Client) -> Iterator[None]:
    """Reads by key, half the time among a few rows, which owners will have cached from before their last restamp."""
    while True:
        key = client.random.choice([client.random.randrange(ROWS), client.random.randrange(BATCHES) * 499])
        with client.op("peek", key=key) as op:
            op.data["stamp"] = client.value("SELECT stamp FROM cargo WHERE id = %s", key)
        yield
