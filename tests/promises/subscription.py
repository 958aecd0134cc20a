"""A real PostgreSQL subscribes to the ledger. Its copy is held to the same exact check as a query's snapshot."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from typing import Any

import ledger
import psycopg
from client import Client
from psycopg.conninfo import conninfo_to_dict, make_conninfo

SCHEMA = ["CREATE PUBLICATION ledger FOR TABLE payers, payees, entries"]
SETTINGS = "-c listen_addresses= -c fsync=off -c wal_retrieve_retry_interval=100ms -c wal_receiver_status_interval=1s"
COPIED = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
CONFIRMED = "SELECT pg_wal_lsn_diff(confirmed_flush_lsn, %s) >= 0 FROM pg_replication_slots WHERE slot_name = 'ledger'"


@contextlib.contextmanager
def postgres() -> Iterator[psycopg.Connection[Any]]:
    """Its programs must be on the PATH. They refuse to run as root."""
    with tempfile.TemporaryDirectory() as directory:
        user = "nobody" if os.geteuid() == 0 else None
        if user:
            shutil.chown(directory, user)

        def run(*command: str) -> None:
            own = os.environ | {"PGDATA": "data", "HOME": directory}  # libpq looks for certificates in the home
            subprocess.run(command, cwd=directory, env=own, user=user, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "postgres", "-A", "trust", "--no-sync")
        run("pg_ctl", "start", "-l", "log", "-o", f"-k {directory} {SETTINGS}")
        try:
            with psycopg.connect(host=directory, user="postgres", autocommit=True) as connection:
                yield connection
        finally:
            run("pg_ctl", "stop", "-m", "immediate")


def any_node(urls: list[str]) -> str:
    hosts, ports = (",".join(str(conninfo_to_dict(url)[part]) for url in urls) for part in ("host", "port"))
    return make_conninfo(urls[0], host=hosts, port=ports, load_balance_hosts="random")


def subscriber(client: Client) -> Iterator[None]:
    """Reads the copy as it follows. Once the slot has confirmed a position, the copy must be that current."""
    with postgres() as copy:

        def audit() -> list[Any]:
            return copy.execute(" UNION ALL ".join(ledger.PARTS).encode()).fetchall()

        for statement in ledger.SCHEMA[:3]:
            copy.execute(statement.encode())
        copy.execute(f"CREATE SUBSCRIPTION ledger CONNECTION $${any_node(client.urls)}$$ PUBLICATION ledger".encode())
        while copy.execute(COPIED).fetchall() != [(True,)]:
            yield
        while True:
            with client.op("replica") as op:
                goal = client.value("SELECT pg_current_wal_lsn()")
                while not client.value(CONFIRMED, goal):
                    client.record.begin("page", current=False, following=True, rows=audit()).finish("ok")
                    time.sleep(0.1)
                op.data["rows"] = audit()
            yield
