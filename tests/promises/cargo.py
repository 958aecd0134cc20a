"""Query workload. A table is joined with itself on a wide column, while statements restamp whole batches of its rows.

A batch is spread over all the table's tablets, and the rewrites keep segments flushing, merging and splitting.
"""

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


def restamper(client: Client) -> Iterator[None]:
    while True:
        with client.op("restamp", batch=client.random.randrange(BATCHES)) as op:
            op.committing()
            client.sql("UPDATE cargo SET stamp = stamp + 1 WHERE batch = %s", op["batch"])
        time.sleep(0.2)
        yield


def streamed_summary(client: Client) -> list[list[int]]:
    """The same answer as SUMMARY, from rows that all travel to the client."""
    batches = defaultdict(list)
    for batch, *row in client.sql(f"SELECT a.batch, a.id * b.id, a.stamp, b.stamp {JOIN}"):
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
            op.data["rows"] = streamed_summary(client) if client.random.random() < 0.2 else client.sql(SUMMARY)
        time.sleep(0.2)
        yield
