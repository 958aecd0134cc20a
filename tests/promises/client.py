"""A connection that wanders over the nodes and records each thing it does."""

import contextlib
import logging
import random
import time
from collections.abc import Iterator
from typing import Any

import psycopg
from record import Op, Record

ROAMING = 0.02  # the chance of changing node before a step

logging.getLogger("psycopg").setLevel(logging.ERROR)  # it warns of each pipeline that fails


class Client:
    def __init__(self, name: str, urls: list[str], record: Record, seed: int, **identity: str) -> None:
        self.name, self.urls, self.record, self.seed, self.identity = name, urls, record, seed, identity
        self.random = random.Random(f"{seed} {name}")
        self.connection: psycopg.Connection[Any] | None = None
        self.node = 0
        self.ids = 0
        self.connected = 0.0

    def sibling(self, suffix: str) -> "Client":
        return Client(self.name + suffix, self.urls, self.record, self.seed, **self.identity)

    def new_id(self) -> str:
        self.ids += 1
        return f"{self.name}.{self.ids}"

    def close(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def roam(self) -> None:
        if self.random.random() < ROAMING:
            self.close()

    def login(self) -> dict[str, str]:
        """What replaces the URLs' administrator."""
        return self.identity

    def connect(self) -> psycopg.Connection[Any]:
        while not self.connection:
            self.node = self.random.randrange(len(self.urls)) + 1
            self.connected = time.monotonic()
            try:
                url = psycopg.conninfo.make_conninfo(self.urls[self.node - 1], **self.login())
                self.connection = psycopg.connect(url, autocommit=True, connect_timeout=2)
            except psycopg.OperationalError:
                time.sleep(0.1)
        return self.connection

    def sql(self, query: str, *params: Any) -> list[Any]:
        assert self.connection
        cursor = self.connection.execute(query.encode(), params or None)
        return cursor.fetchall() if cursor.description else []

    def value(self, query: str, *params: Any) -> Any:
        ((value,),) = self.sql(query, *params)
        return value

    @contextlib.contextmanager
    def pipeline(self) -> Iterator[None]:
        """If the commit at Sync fails, psycopg hides that error behind its own, and loses step with the server."""
        assert self.connection
        try:
            with self.connection.pipeline():
                yield
        except psycopg.OperationalError as error:
            cause = error.__context__
            if "cannot exit pipeline mode" not in str(error) or not getattr(cause, "sqlstate", None):
                raise
            assert cause
            self.close()
            raise cause from None

    def commit(self, op: Op) -> None:
        op.committing()
        self.sql("COMMIT")

    def read_until_ok(self, kind: str, query: str, **data: Any) -> Iterator[None]:
        while True:
            with self.op(kind, **data) as op:
                op.data["rows"] = self.sql(query)
            if op.ok:
                return
            yield

    @contextlib.contextmanager
    def op(self, kind: str, **data: Any) -> Iterator[Op]:
        """Records the block as one operation. A database error ends the block and becomes the outcome."""
        connection = self.connect()
        op = self.record.begin(kind, self.node, **data)
        op.connected = self.connected
        try:
            yield op
        except psycopg.Error as error:
            op.finish(error.sqlstate or ("broken" if connection.broken else "driver error"), str(error)[:300])
            if connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
                with contextlib.suppress(psycopg.Error):
                    connection.execute("ROLLBACK")
            if connection.broken:
                self.close()
        else:
            op.finish("ok")
