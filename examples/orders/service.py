"""A small order service on Leasegrid: HTTP in front, a connection pool over every node behind.

    POST /orders          {"id": 7, "item": "crate"}   places an order; safe to repeat
    POST /orders/7/advance                             moves it one step: placed, packed, shipped, delivered
    GET  /orders/7                                     its status and its history

Advancing an order involves work outside the database, so it holds an explicit lease instead of an open
transaction. Each statement may use a different pooled connection, to a different node.

    python service.py --port 8080 $(leasegrid urls)
"""

import argparse
import json
import re
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, TypeVar

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg_pool import ConnectionPool

T = TypeVar("T")

SCHEMA = """
CREATE TABLE IF NOT EXISTS orders (id bigint PRIMARY KEY, item text NOT NULL, status text NOT NULL);
ALTER TABLE orders SET (require_lease = true);
CREATE TABLE IF NOT EXISTS order_steps (
    order_id bigint, token bigint, status text NOT NULL, PRIMARY KEY (order_id, token)
);
"""
NEXT_STATUS = {"placed": "packed", "packed": "shipped", "shipped": "delivered"}

LEASE_LOST = "55L01"
# A lost connection has no SQLSTATE. The rest: a node shutting down or starting, a conflict, a deadlock,
# an unknown outcome, a lease not granted in time.
WORTH_RETRYING = {None, "57P01", "57P03", "40001", "40P01", "40003", "55P03"}
PATIENCE_SECONDS = 60


class Refused(Exception):
    def __init__(self, status: HTTPStatus, reason: str) -> None:
        super().__init__(reason)
        self.status = status


class Orders:
    def __init__(self, urls: list[str]) -> None:
        nodes = [conninfo_to_dict(url) for url in urls]
        hosts, ports = (",".join(str(node[part]) for node in nodes) for part in ("host", "port"))
        any_node = make_conninfo(
            urls[0],
            host=hosts,
            port=ports,
            load_balance_hosts="random",
            connect_timeout=2,
            # A machine that loses power closes no connection.
            tcp_user_timeout=5000,
            keepalives_idle=2,
            keepalives_interval=1,
        )
        self.pool = ConnectionPool(any_node, min_size=8, kwargs={"autocommit": True}, open=True)
        self.retrying(lambda db: db.execute(SCHEMA))

    def retrying(self, work: Callable[[psycopg.Connection], T]) -> T:
        """Runs `work` on any connection until it has an answer. It must be safe to repeat."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                with self.pool.connection() as db:
                    return work(db)
            except psycopg.OperationalError as error:
                if error.sqlstate not in WORTH_RETRYING or time.monotonic() > deadline:
                    raise
                time.sleep(0.05)

    def query(self, sql: str, *params: object) -> list[tuple[Any, ...]]:
        return self.retrying(lambda db: db.execute(sql, params).fetchall())

    @contextmanager
    def lease(self, order: int) -> Iterator[int]:
        # With the same request_id, an acquire whose reply was lost returns the same lease.
        acquire = "SELECT lease_acquire('orders', %s, attach => false, request_id => %s)"
        [(token,)] = self.query(acquire, order, str(uuid.uuid4()))
        try:
            yield token
        finally:
            self.query("SELECT lease_release('orders', %s, %s)", order, token)

    def take_step(self, order: int, decide: Callable[[str | None], str | None], item: str = "") -> None:
        """Leases the order, and saves the status that `decide` gives for its present one, exactly once."""
        saved = "SELECT 1 FROM order_steps WHERE order_id = %s AND token = %s"
        tried: list[int] = []
        while True:
            with self.lease(order) as token:
                # A reader that holds the lease sees all that earlier holders saved, our own lost tries too.
                if any(self.query(saved, order, earlier) for earlier in tried):
                    return
                tried.append(token)
                found = self.query("SELECT status FROM orders WHERE id = %s", order)
                status = decide(found[0][0] if found else None)
                try:
                    return self.save(order, token, status, item) if status else None
                except psycopg.OperationalError as error:
                    if error.sqlstate != LEASE_LOST:
                        raise

    def save(self, order: int, token: int, status: str, item: str) -> None:
        def write(db: psycopg.Connection) -> None:
            with db.transaction():
                db.execute("SELECT lease_use('orders', %s, %s)", (order, token))
                db.execute(
                    "INSERT INTO orders VALUES (%s, %s, %s) ON CONFLICT (id) DO UPDATE SET status = excluded.status",
                    (order, item, status),
                )
                db.execute("INSERT INTO order_steps VALUES (%s, %s, %s) ON CONFLICT DO NOTHING", (order, token, status))

        self.retrying(write)

    def place(self, order: int, item: str) -> None:
        self.take_step(order, lambda status: None if status else "placed", item)

    def advance(self, order: int) -> None:
        def decide(status: str | None) -> str:
            if status is None:
                raise Refused(HTTPStatus.NOT_FOUND, f"there is no order {order}")
            if status not in NEXT_STATUS:
                raise Refused(HTTPStatus.CONFLICT, f"order {order} is already {status}")
            # Call the warehouse or the carrier here. Passing them the token lets them fence, too.
            return NEXT_STATUS[status]

        self.take_step(order, decide)

    def describe(self, order: int) -> dict[str, object]:
        found = self.query("SELECT item, status FROM orders WHERE id = %s", order)
        if not found:
            raise Refused(HTTPStatus.NOT_FOUND, f"there is no order {order}")
        steps = self.query("SELECT status FROM order_steps WHERE order_id = %s ORDER BY token", order)
        return {"id": order, "item": found[0][0], "status": found[0][1], "history": [step for (step,) in steps]}


class Server(ThreadingHTTPServer):
    request_queue_size = 128
    orders: Orders


class Handler(BaseHTTPRequestHandler):
    server: Server

    def route(self) -> dict[str, object]:
        orders, path = self.server.orders, re.fullmatch(r"/orders(?:/([0-9]{1,18})(/advance)?)?", self.path)
        match (self.command, *path.groups()) if path else None:
            case ("POST", None, None):
                order, item = self.new_order()
                orders.place(order, item)
            case ("POST", str(number), "/advance"):
                orders.advance(order := int(number))
            case ("GET", str(number), None):
                order = int(number)
            case _:
                raise Refused(HTTPStatus.NOT_FOUND, "there is no such resource")
        return orders.describe(order)

    def new_order(self) -> tuple[int, str]:
        try:
            body = json.loads(self.rfile.read(min(abs(int(self.headers.get("Content-Length", 0))), 4096)))
            return int(body["id"]), str(body["item"])
        except (ValueError, KeyError, TypeError) as error:
            raise Refused(HTTPStatus.BAD_REQUEST, 'send {"id": NUMBER, "item": TEXT}') from error

    def do_GET(self) -> None:
        try:
            status, reply = HTTPStatus.OK, self.route()
        except Refused as refusal:
            status, reply = refusal.status, {"error": str(refusal)}
        except psycopg.DataError as error:
            status, reply = HTTPStatus.BAD_REQUEST, {"error": str(error)}
        except psycopg.OperationalError as error:
            status, reply = HTTPStatus.SERVICE_UNAVAILABLE, {"error": str(error)}
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode() + b"\n")

    do_POST = do_GET


def main() -> None:
    parser = argparse.ArgumentParser(description="A small order service on Leasegrid.")
    parser.add_argument("--port", type=int, default=8080)
    parser.add_argument("urls", nargs="+", help="one postgresql:// URL for each node")
    args = parser.parse_args()
    server = Server(("127.0.0.1", args.port), Handler)
    server.orders = Orders(args.urls)
    print(f"Listening on http://127.0.0.1:{server.server_port}", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
