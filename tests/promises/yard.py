"""Large changes of a table that stays. One bay is deleted, loaded and updated as a whole range, over and over.

The other bay is only updated as a whole, while small writes count up in its rows and an index is built on those counts.
Each bay is always empty or has one whole version, as the table `loads` is.
"""

import itertools
import time
from collections.abc import Iterator

from client import Client
from loads import EMPTY

SLOTS = 250_000  # enough for all nodes to share a change
KEPT, CLEARED = 0, 1
FILL = f"INSERT INTO yard SELECT {{bay}}, slot, {{state}}, 0 FROM generate_series(1, {SLOTS}) AS slot"
RESTACK = "UPDATE yard SET version = {state} WHERE bay = {bay}"
CLEAR = "DELETE FROM yard WHERE bay = {bay}"
TOUCHED = "SELECT bay, slot, touches FROM yard WHERE {} BETWEEN 1 AND 1000"
SCHEMA = [
    "CREATE TABLE yard (bay int, slot int, version int NOT NULL, touches int NOT NULL, PRIMARY KEY (bay, slot))",
    "CREATE INDEX ON yard (slot, version)",
    *(FILL.format(bay=bay, state=1) for bay in (KEPT, CLEARED)),
]


def change(client: Client, statement: str, bay: int, state: int) -> bool:
    ending = client.random.choice(["", "", "", "COMMIT", "COMMIT", "ROLLBACK"])
    with client.op("restack", bay=bay, state=state, size=SLOTS) as op:
        if ending:
            client.sql("BEGIN")
        else:
            op.committing()
        count = client.connect().execute(statement.format(bay=bay, state=state).encode()).rowcount
        op.data["intact"] = count == SLOTS or (count, state) == (0, EMPTY)
        if ending == "COMMIT":
            client.commit(op)
        elif ending:
            client.sql(ending)
    return op.ok and op.may_be_saved


def clearer(client: Client) -> Iterator[None]:
    for version in itertools.count(2, 2):
        if change(client, CLEAR, CLEARED, EMPTY) and change(client, FILL, CLEARED, version):
            yield
            change(client, RESTACK, CLEARED, version + 1)
        yield


def stacker(client: Client) -> Iterator[None]:
    for version in itertools.count(2):
        change(client, RESTACK, KEPT, version)
        time.sleep(2)
        yield


def toucher(client: Client) -> Iterator[None]:
    while True:
        with client.op("touch", slot=client.random.randrange(1, SLOTS, 997)) as op:
            op.committing()
            client.sql("UPDATE yard SET touches = touches + 1 WHERE bay = %s AND slot = %s", KEPT, op["slot"])
        time.sleep(0.05)
        yield


def builder(client: Client) -> Iterator[None]:
    while True:
        with client.op("build"):
            client.sql("DROP INDEX IF EXISTS yard_touches")
            client.sql("CREATE INDEX yard_touches ON yard (touches)")
        with client.op("compare") as op:
            client.sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
            op.data["indexed"] = "yard_touches" in str(client.sql("EXPLAIN " + TOUCHED.format("touches")))
            op.data["found"] = sorted(client.sql(TOUCHED.format("touches")))
            op.data["scanned"] = sorted(client.sql(TOUCHED.format("touches + 0")))
            client.sql("COMMIT")
        time.sleep(5)
        yield


def look(client: Client, bay: int, whole: bool) -> bool:
    with client.op("patrol", bay=bay) as op:
        if whole:
            sums = "version, count(*), sum(slot)::bigint, sum(touches)::bigint"
            rows = client.sql(f"SELECT {sums} FROM yard WHERE bay = {bay} GROUP BY version")
            op.data.update(rows=[row[:3] for row in rows], touches=sum(row[3] for row in rows))
        else:  # by key, or from the index alone
            column, slot = client.random.choice(["bay", "bay + 0"]), client.random.randint(1, SLOTS)
            rows = client.sql(f"SELECT version FROM yard WHERE slot = %s AND {column} = %s", slot, bay)
            op.data["intact"] = len(rows) <= 1
        op.data["state"] = rows[0][0] if rows else EMPTY
    return op.ok


def guard(client: Client) -> Iterator[None]:
    while True:
        look(client, client.random.choice([KEPT, CLEARED]), whole=client.random.random() < 0.1)
        time.sleep(0.05)
        yield


def read_all(client: Client) -> Iterator[None]:
    for bay in (KEPT, CLEARED):
        while not look(client, bay, whole=True):
            yield
