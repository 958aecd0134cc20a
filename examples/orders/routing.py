"""A pool that sends each key's work straight to the node that owns it. Copy this file into your project.

    with RoutingPool(urls, "parcels") as pool, pool.connection(7) as db:
        db.execute("UPDATE parcels SET scans = scans + 1 WHERE id = 7")

Any node serves any key, so a route that is out of date costs a hop and nothing else.
"""

import bisect
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Self

import psycopg
from psycopg.conninfo import make_conninfo
from psycopg_pool import ConnectionPool, PoolClosed, PoolTimeout

# A node that gives no connection in this time is passed over for a while.
PATIENCE_SECONDS = 2.0
SHUN_SECONDS = 5.0


class RoutingPool:
    """Routes the keys of one table, for any number of threads.

    `urls` name a few nodes, and the others are reached with the settings of the first. `key` turns a `start_key` of
    `leasegrid.tablets` into a value that compares with your keys, as `int` and `uuid.UUID` do. `options` go to each
    node's `ConnectionPool`.
    """

    def __init__(
        self, urls: list[str], table: str, key: Callable[[str], Any] = int, refresh_seconds: float = 2, **options: Any
    ) -> None:
        if not urls:
            raise ValueError("a routing pool needs the URL of at least one node")
        self._seeds, self._table, self._key = [make_conninfo(url, connect_timeout=10) for url in urls], table, key
        self._options: dict[str, Any] = {"min_size": 0, "max_size": 8, "kwargs": {"autocommit": True}, **options}
        self._pools: dict[str, ConnectionPool] = {}
        self._shunned_until: dict[str, float] = {}
        # Where each tablet but the first starts, and the owners of all.
        self._routes: tuple[list[Any], list[str]] = ([], [])
        self._lock, self._closed = threading.Lock(), threading.Event()
        self.refresh()
        threading.Thread(target=self._keep_fresh, args=(refresh_seconds,), daemon=True).start()

    @contextmanager
    def connection(self, key: Any = None, timeout: float = 30) -> Iterator[psycopg.Connection]:
        """To the owner of `key` if it answers, and otherwise to any node. Nothing is retried once it has begun."""
        node, db = self._take(key, time.monotonic() + timeout)
        pool = self._pools[node]
        try:
            with db:
                yield db
        finally:
            if db.broken:
                self._shun(node)
                pool.drain()
            pool.putconn(db)

    def refresh(self) -> None:
        """Reads the routes now. A thread does that, since a paused node would never answer."""
        reader = threading.Thread(target=self._read_routes, daemon=True)
        reader.start()
        reader.join(SHUN_SECONDS)

    def close(self) -> None:
        with self._lock:
            self._closed.set()
        for pool in self._pools.values():
            pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _take(self, key: Any, deadline: float) -> tuple[str, psycopg.Connection]:
        while (now := time.monotonic()) < deadline:
            starts, owners = self._routes
            node = owners[bisect.bisect_right(starts, key)] if owners and key is not None else None
            if node is None or self._is_shunned(node):
                known = list({*self._seeds, *owners})
                node = random.choice([other for other in known if not self._is_shunned(other)] or known)
            try:
                return node, self._pool(node).getconn(min(PATIENCE_SECONDS, deadline - now))
            except PoolTimeout:
                self._shun(node)
        raise PoolTimeout("no node gave a connection; the logger psycopg.pool has their reasons")

    def _pool(self, node: str) -> ConnectionPool:
        with self._lock:
            if self._closed.is_set():
                raise PoolClosed("the routing pool is closed")
            if node not in self._pools:
                self._pools[node] = ConnectionPool(node, open=True, num_workers=1, **self._options)
            return self._pools[node]

    def _shun(self, node: str) -> None:
        self._shunned_until[node] = time.monotonic() + SHUN_SECONDS

    def _is_shunned(self, node: str) -> bool:
        return time.monotonic() < self._shunned_until.get(node, 0)

    def _keep_fresh(self, seconds: float) -> None:
        while not self._closed.wait(seconds):
            self.refresh()

    def _read_routes(self) -> None:
        with suppress(psycopg.Error), self.connection() as db:
            tablets = "SELECT start_key, sql_addr FROM leasegrid.tablets WHERE table_name = %s"
            first, rest = [], []
            for start, address in db.execute(tablets, (self._table,)):
                host, port = address.rsplit(":", 1)
                owner = make_conninfo(self._seeds[0], host=host.strip("[]"), port=port)
                if start is None:
                    first = [owner]
                else:
                    # A tablet that starts between two whole keys shows bytes, and is left out.
                    with suppress(ValueError):
                        rest.append((self._key(start), owner))
            rest.sort()
            self._routes = [start for start, _ in rest], first + [owner for _, owner in rest]
