"""Inserts rising keys into `tide` as fast as it can, in a process of its own, and prints what it was told.

Each connection writes one series of rows, one row a statement, and a new series begins after any failure.
"""

import asyncio
import contextlib
import itertools
import json
import random
import resource
import sys
import time

import psycopg
from record import Op, Record

BACK_OFF = 1  # seconds after an error
LOGINS = 160  # at once


def key_at(seconds: float) -> int:
    """Keys follow the clock. The feeder's are odd, and the even ones are left to other clients."""
    return int(seconds * 1e6) * 2


class Feeder:
    def __init__(self, urls: list[str], nodes: list[int], muster: float, seconds: float, burst: int) -> None:
        """The first `muster` seconds are for logging in, which the inserts would crowd out."""
        self.start = time.monotonic() + muster
        self.urls, self.deadline, self.random = urls, self.start + seconds, random.Random(burst)
        self.record, self.series, self.last_key = Record(), itertools.count(burst * 10**6), 0
        self.nodes, self.logins = nodes, asyncio.Semaphore(LOGINS)
        self.tls = "allow" if muster else "prefer"  # thousands of handshakes would take too long

    async def insert_series(self, connection: psycopg.AsyncConnection, op: Op) -> None:
        """libpq is called directly, as the driver's cursors would cost more than the database does."""
        libpq, answered, loop = connection.pgconn, asyncio.Event(), asyncio.get_running_loop()
        socket = libpq.socket
        loop.add_reader(socket, answered.set)
        try:
            while time.monotonic() < self.deadline:
                self.last_key = max(self.last_key + 2, key_at(time.monotonic()) + 1)
                op["keys"].append(self.last_key)
                libpq.send_query(f"INSERT INTO tide VALUES ({self.last_key}, '', {op['series']})".encode())
                results = []
                while True:
                    while libpq.is_busy():
                        answered.clear()
                        await answered.wait()
                        libpq.consume_input()
                    if (result := libpq.get_result()) is None:
                        break
                    results.append(result)
                if results[0].status != psycopg.pq.ExecStatus.COMMAND_OK:
                    raise psycopg.errors.error_from_result(results[0])
                op["acks"].append(time.monotonic())
        finally:
            loop.remove_reader(socket)

    async def connect(self, node: int) -> psycopg.AsyncConnection | None:
        async with self.logins:
            if time.monotonic() < self.deadline:
                with contextlib.suppress(psycopg.OperationalError):
                    return await psycopg.AsyncConnection.connect(
                        self.urls[node - 1], connect_timeout=2, sslmode=self.tls
                    )
        return None

    async def feed(self) -> None:
        while time.monotonic() < self.deadline:
            node = self.random.choice(self.nodes)
            if connection := await self.connect(node):
                await asyncio.sleep(self.start - time.monotonic())
                while not connection.closed and time.monotonic() < self.deadline:
                    op = self.record.begin("feed", node, series=next(self.series), keys=[], acks=[])
                    op.committing()
                    try:
                        await self.insert_series(connection, op)
                    except psycopg.Error as error:
                        op.finish(error.sqlstate or "broken", str(error)[:300])
                        if op.outcome in ("broken", "57P01"):
                            break
                        await asyncio.sleep(BACK_OFF)
                    else:
                        op.finish("ok")
                await connection.close()
            await asyncio.sleep(0.1)

    async def run(self, connections: int) -> None:
        await asyncio.gather(*(self.feed() for _ in range(connections)))
        json.dump([vars(op) for op in self.record.ops], sys.stdout)


if __name__ == "__main__":
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    asyncio.run(Feeder(**json.load(sys.stdin)).run(connections=int(sys.argv[1])))
