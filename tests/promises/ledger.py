"""Transaction workload. A transfer changes two accounts and adds a numbered entry to its writer's series.

A writer starts a new series after any failure, so a snapshot must hold a prefix of each series, and those prefixes
fix every balance.
"""

import time
from collections.abc import Callable, Iterator
from typing import Any

from client import Client

ACCOUNTS = 16  # in each of the two tables
SCHEMA = [
    "CREATE TABLE payers (id bigint PRIMARY KEY, balance bigint NOT NULL)",
    "CREATE TABLE payees (id bigint PRIMARY KEY, balance bigint NOT NULL)",
    "CREATE TABLE entries (series text, number bigint, payer bigint, note text, PRIMARY KEY (series, number))",
    *(f"INSERT INTO {t} SELECT id, 0 FROM generate_series(0, {ACCOUNTS - 1}) AS id" for t in ("payers", "payees")),
]
FINAL = {"entries": "SELECT series, number FROM entries"}
LEVELS = ["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
PARTS = [
    "SELECT 'series', series, count(*), sum(number)::bigint FROM entries JOIN payers ON payer = id GROUP BY series",
    "SELECT 'payers', id::text, balance, 0::bigint FROM payers",
    "SELECT 'payees', id::text, balance, 0::bigint FROM payees",
]


def ask_status(client: Client, xid: int, final: bool = False) -> bool:
    with client.op("status", xid=xid, final=final) as op:
        op.data["status"] = client.value(f"SELECT pg_xact_status('{xid}')")
    return op.ok


def change(client: Client, table: str, account: int, amount: int, level: str) -> None:
    if client.random.random() < 0.5:
        client.sql(f"UPDATE {table} SET balance = balance + %s WHERE id = %s", amount, account)
    else:  # loses an update unless the lease or the isolation level holds
        lock = "FOR UPDATE" if level == "READ COMMITTED" else ""
        balance = client.value(f"SELECT balance FROM {table} WHERE id = %s {lock}", account)
        client.sql(f"UPDATE {table} SET balance = %s WHERE id = %s", balance + amount, account)


def teller(
    client: Client, change: Callable[[Client, str, int, int, str], None] = change, levels: list[str] = LEVELS
) -> Iterator[None]:
    series, number, random = client.new_id(), 1, client.random
    while True:
        payer, payee, amount = random.randrange(ACCOUNTS), random.randrange(ACCOUNTS), random.randrange(1, 10**6)
        level = random.choice(levels)
        with client.op("transfer", series=series, number=number, payer=payer, payee=payee, amount=amount) as op:
            client.sql(f"BEGIN ISOLATION LEVEL {level}")
            if random.random() < 0.6:
                op.data["xid"] = int(client.value("SELECT pg_current_xact_id()::text"))
            change(client, "payers", payer, -amount, level)
            change(client, "payees", payee, amount, level)
            client.sql("INSERT INTO entries VALUES (%s, %s, %s, %s)", series, number, payer, "n" * 200)
            client.commit(op)
        if op.ok:
            number += 1
        elif op.commit_sent:
            series, number = client.new_id(), 1
            if "xid" in op.data:
                ask_status(client, op["xid"])
        yield


def asker(client: Client) -> Iterator[None]:
    """Asks about the newest transactions, so that questions race with commits."""
    while True:
        recent = [op["xid"] for op in client.record.ops[-200:] if op.kind == "transfer" and "xid" in op.data]
        if recent:
            ask_status(client, client.random.choice(recent[-3:]))
        time.sleep(0.02)
        yield


def auditor(client: Client) -> Iterator[None]:
    """Reads everything: in one query, or slowly in a REPEATABLE READ transaction that mixes lookups and scans."""
    while True:
        with client.op("audit") as op:
            rows: list[Any] = []
            if client.random.random() < 0.5:
                rows = client.sql(" UNION ALL ".join(PARTS))
            else:
                client.sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
                for account in range(ACCOUNTS):
                    rows += client.sql(PARTS[1] + " WHERE id = %s", account)
                time.sleep(client.random.choice([0, 0.1, 1]))
                rows += client.sql(PARTS[0]) + client.sql(PARTS[2])
                client.sql("COMMIT")
            op.data["rows"] = rows
        time.sleep(0.1)
        yield
