"""Unique index workload. Clients compete for a few names, move between them and give them up."""

import time
from collections.abc import Iterator

from client import Client

NAMES = 8
SCHEMA = ["CREATE TABLE names (id text PRIMARY KEY, name bigint NOT NULL UNIQUE)"]
FINAL = {"names": "SELECT id, name FROM names"}


def claimant(client: Client) -> Iterator[None]:
    while True:
        with client.op("claim", id=client.new_id(), name=client.random.randrange(NAMES)) as claim:
            claim.committing()
            client.sql("INSERT INTO names VALUES (%s, %s)", claim["id"], claim["name"])
        yield
        if claim.may_be_saved:
            with client.op("rename", id=claim["id"], name=client.random.randrange(NAMES)) as op:
                op.committing()
                client.sql("UPDATE names SET name = %s WHERE id = %s", op["name"], op["id"])
            yield
            while True:
                with client.op("free", id=claim["id"]) as op:
                    op.committing()
                    op.data["found"] = len(client.sql("DELETE FROM names WHERE id = %s RETURNING id", op["id"]))
                yield
                if op.ok:
                    break


def registrar(client: Client) -> Iterator[None]:
    """Reads the table, and then each name through the index, in one snapshot."""
    while True:
        with client.op("roll") as op:
            client.sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
            op.data["rows"] = client.sql(FINAL["names"])
            op.data["indexed"] = [
                row for name in range(NAMES) for row in client.sql("SELECT id, name FROM names WHERE name = %s", name)
            ]
            client.sql("COMMIT")
        time.sleep(0.05)
        yield
