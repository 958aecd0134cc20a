"""An explicit lease that suits a pool: no connection keeps it, and a thread renews it."""

import contextlib
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import AbstractContextManager
from datetime import timedelta
from typing import Any, Self

import psycopg
from psycopg.rows import tuple_row

__all__ = ["Lease"]

# Lends a connection: psycopg's own, or a pool's proxy of one.
Borrow = Callable[[], AbstractContextManager[Any]]

LEASE_LOST = "55L01"
# A broken or ended connection, a conflict, an unknown outcome, a silent owner, a lease that is still taken.
PASSING = ("08", "57P", "40001", "40003", "58000", "55P03")
PAUSE_SECONDS = 0.05
# Waiters share this, so that a renewal which queues behind them all for a connection is not late.
TURN_SECONDS = 0.25

# The leases that this process holds or waits for.
_open: set["Lease"] = set()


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
        _open.add(self)
        try:
            self.token = self._acquire("shared" if shared else "exclusive", time.monotonic() + wait)
        except BaseException:
            _open.discard(self)
            raise
        self.lost = threading.Event()
        self._expiry = time.monotonic() + ttl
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
        _open.discard(self)
        self._over.set()
        with contextlib.suppress(psycopg.OperationalError):
            self._call("lease_release", "%s", self.token)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def _call(self, function: str, rest: str, *values: object) -> Any:
        with self._borrow() as connection, _cursor(connection) as cursor:
            cursor.execute(f"SELECT {function}({self._name_sql}, {rest})", (*self._name, *values))
            [[answer]] = cursor.fetchall()
            connection.commit()
            return answer

    def _acquire(self, mode: str, deadline: float) -> int:
        # With the same request_id, an acquire whose reply was lost returns the same lease.
        terms, request = "mode => %s, ttl => %s, wait => %s, request_id => %s, attach => false", str(uuid.uuid4())
        while True:
            # Keeping its place in the line keeps a connection, which another lease may need for a renewal.
            left, count = max(deadline - time.monotonic(), 0), len(_open)
            wait = timedelta(seconds=left if count == 1 else min(left, TURN_SECONDS / count))
            try:
                return int(self._call("lease_acquire", terms, mode, timedelta(seconds=self._ttl), wait, request))
            except psycopg.OperationalError as error:
                if error.sqlstate and not error.sqlstate.startswith(PASSING) or time.monotonic() > deadline:
                    raise
                time.sleep(PAUSE_SECONDS)

    def _renew(self) -> None:
        pause = self._ttl / 3
        while not self._over.wait(pause):
            sent = time.monotonic()
            try:
                self._call("lease_renew", "%s", self.token)
                self._expiry, pause = sent + self._ttl, self._ttl / 3
            except Exception as error:  # Each pool has errors of its own.
                pause = PAUSE_SECONDS
                if getattr(error, "sqlstate", None) == LEASE_LOST:
                    self._over.set()

    def _watch(self) -> None:
        while (left := self._expiry - time.monotonic()) > 0 and not self._over.wait(left):
            pass
        self._over.set()
        _open.discard(self)
        if not self._released:
            self.lost.set()
            self._on_loss()
