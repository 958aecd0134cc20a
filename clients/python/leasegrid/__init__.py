"""An explicit lease that suits a pool: no connection keeps it, and a thread renews it."""

import contextlib
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from datetime import timedelta
from typing import Any, Self

import psycopg
from psycopg.rows import tuple_row

__all__ = ["Lease"]

# Lends a connection: psycopg's own, or a pool's proxy of one.
Borrow = Callable[[], AbstractContextManager[Any]]

LEASE_LOST = "55L01"
CANCELLED = "57014"
# A broken or ended connection, a conflict, an unknown outcome, a silent owner, a lease that is still taken.
PASSING = ("08", "57P", "40001", "40003", "58000", "55P03")
PAUSE_SECONDS = 0.05
CANCEL_SECONDS = 5
# A renewal or release that is this late may lack a connection, so the process's waiters give up theirs.
LATE_SECONDS = 0.25

_held: set["Lease"] = set()


def _holder_is_late() -> bool:
    now = time.monotonic()
    return any(lease._due + LATE_SECONDS < now < lease._expiry for lease in _held.copy())


@contextlib.contextmanager
def _giving_way(connection: psycopg.Connection[Any], gave_way: threading.Event) -> Iterator[None]:
    """Cancels the connection's statement whenever a holder is late."""
    done = threading.Event()

    def watch() -> None:
        while not done.wait(PAUSE_SECONDS):
            if _holder_is_late():
                gave_way.set()
                with contextlib.suppress(psycopg.Error):
                    connection.cancel_safe(timeout=CANCEL_SECONDS)

    watcher = threading.Thread(target=watch, name="lease waiter", daemon=True)
    watcher.start()
    try:
        yield
    finally:
        done.set()
        watcher.join()  # Or a cancel could hit the connection's next user.


def _cursor(connection: Any) -> psycopg.Cursor[tuple[Any, ...]]:
    """One that takes `%s` and gives tuples, whatever the connection's factories make."""
    cursor: psycopg.Cursor[Any] = connection.cursor()
    if isinstance(cursor, psycopg.AsyncCursor):
        raise TypeError("a lease needs a connection that is not asynchronous")
    if not isinstance(cursor, psycopg.ClientCursor):
        cursor.close()
        cursor = psycopg.Cursor(cursor.connection)
    cursor.row_factory = tuple_row
    return cursor


class Lease:
    """Acquires the lease of `key`, which is a tuple if the primary key has several columns.

    If that takes over `wait` seconds, psycopg's error is raised. `lost` is set, and `on_loss` called on another thread,
    when the cluster says that the lease has ended, or `ttl` seconds have passed without a renewal.
    """

    def __init__(
        self,
        borrow: Borrow,
        table: str,
        key: object,
        *,
        ttl: float = 3,
        wait: float = 5,
        shared: bool = False,
        on_loss: Callable[[], object] = lambda: None,
    ) -> None:
        parts = key if isinstance(key, tuple) else (key,)
        self._borrow, self._ttl, self._on_loss = borrow, ttl, on_loss
        self._name_sql, self._name = f"%s, ROW({', '.join(['%s'] * len(parts))})", (table, *parts)
        self.token = self._acquire("shared" if shared else "exclusive", time.monotonic() + wait)
        self.lost = threading.Event()
        self._due, self._expiry = time.monotonic() + ttl / 3, time.monotonic() + ttl
        _held.add(self)
        self._over, self._released = threading.Event(), False
        # A renewal can hang, in the pool or on the network, so another thread keeps the time.
        for work in self._renew, self._watch:
            threading.Thread(target=work, name=f"lease {self.token}", daemon=True).start()

    def use(self, connection: Any) -> None:
        """Puts the connection's transaction under the lease, or raises 55L01. Without one, it raises 25P01."""
        with _cursor(connection) as cursor:
            own = cursor.connection  # Not a pool's proxy.
            if own.autocommit and own.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
                raise psycopg.errors.NoActiveSqlTransaction("use protects only a transaction, so open one first")
            cursor.execute(f"SELECT lease_use({self._name_sql}, %s)", (*self._name, self.token))

    def release(self) -> None:
        """If the cluster is out of reach, the lease is left to expire."""
        self._released = True
        self._due = min(self._due, time.monotonic())
        self._over.set()
        try:
            with contextlib.suppress(psycopg.OperationalError):
                self._call("lease_release")
        finally:
            _held.discard(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    @contextlib.contextmanager
    def _transaction(self) -> Iterator[psycopg.Cursor[tuple[Any, ...]]]:
        with self._borrow() as connection, _cursor(connection) as cursor:
            yield cursor
            connection.commit()

    def _call(self, function: str) -> None:
        with self._transaction() as cursor:
            cursor.execute(f"SELECT {function}({self._name_sql}, %s)", (*self._name, self.token))

    def _acquire(self, mode: str, deadline: float) -> int:
        # With the same request_id, an acquire whose reply was lost returns the same lease.
        terms = "mode => %s, ttl => %s, request_id => %s, wait => %s, attach => false"
        values = (*self._name, mode, timedelta(seconds=self._ttl), str(uuid.uuid4()))
        while True:
            gave_way = threading.Event()
            try:
                with self._transaction() as cursor:
                    wait = timedelta(seconds=0 if _holder_is_late() else max(deadline - time.monotonic(), 0))
                    with _giving_way(cursor.connection, gave_way) if wait else contextlib.nullcontext():
                        cursor.execute(f"SELECT lease_acquire({self._name_sql}, {terms})", (*values, wait))
                    [[token]] = cursor.fetchall()
                return int(token)
            except psycopg.OperationalError as error:
                is_passing = not error.sqlstate or error.sqlstate.startswith(PASSING)
                is_own_cancel = error.sqlstate == CANCELLED and gave_way.is_set()
                if not (is_own_cancel or is_passing and time.monotonic() < deadline):
                    raise
                time.sleep(PAUSE_SECONDS)

    def _renew(self) -> None:
        pause = self._ttl / 3
        while not self._over.wait(pause):
            sent = time.monotonic()
            try:
                self._call("lease_renew")
                self._expiry, pause = sent + self._ttl, self._ttl / 3
                if not self._released:
                    self._due = time.monotonic() + pause
            except Exception as error:  # Each pool has errors of its own.
                pause = PAUSE_SECONDS
                if getattr(error, "sqlstate", None) == LEASE_LOST:
                    self._over.set()

    def _watch(self) -> None:
        while (left := self._expiry - time.monotonic()) > 0 and not self._over.wait(left):
            pass
        self._over.set()
        if not self._released:
            _held.discard(self)
            self.lost.set()
            self._on_loss()
