"""Large statements and large results, mixed with small ones on one connection, and often cancelled on their way.

Every statement carries text of its own, so an answer that is cut short or belongs to another statement shows.
"""

import contextlib
import hashlib
import threading
import time
from collections.abc import Iterator

import psycopg
from client import Client
from record import Op

SCHEMA = ["CREATE TABLE parcels (id text PRIMARY KEY, body text NOT NULL)"]
# The second takes long enough for a cancel to arrive before it has written.
SOURCES = ["VALUES ('{}', %s)", "SELECT '{}', %s::text FROM generate_series(1, 500000) AS n WHERE mod(n, 500000) = 0"]


def digest(text: str) -> str:
    return hashlib.md5(text.encode()).hexdigest()


def cancel(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.OperationalError):  # its node has been struck
        connection.cancel_safe()


@contextlib.contextmanager
def risky(client: Client, kind: str, **data: object) -> Iterator[Op]:
    """An operation that may be cancelled. The cancel has been delivered before the next one begins."""
    timer = threading.Timer(client.random.choice([0, 0.002, 0.01, 0.05]), cancel, [client.connect()])
    cancelled = client.random.random() < 0.4
    with client.op(kind, cancelled=cancelled, **data) as op:
        if cancelled:
            timer.start()
        try:
            yield op
        finally:
            if cancelled:
                timer.cancel()
                timer.join()


def send(client: Client, query: str, text: str) -> list[tuple[object, ...]]:
    """As a parameter, or as a literal in the simple protocol."""
    return client.sql(query, text) if client.random.random() < 0.5 else client.sql(query.replace("%s", f"'{text}'"))


def courier(client: Client) -> Iterator[None]:
    random, posted = client.random, []
    while True:
        name = client.new_id()
        text = random.randbytes(random.choice([20, random.randrange(8_000, 8_300), 9_000, 35_000, 200_000])).hex()
        step = random.choice(["post", "collect", "echo", "spill", "pipeline"])
        if step == "post":
            with risky(client, "post", id=name, digest=digest(text)) as op:
                op.committing()
                send(client, f"INSERT INTO parcels {random.choice(SOURCES).format(name)}", text)
            if op.ok:
                posted.append(op)
        elif step == "collect" and posted:
            post = random.choice(posted)
            with risky(client, "collect", id=post["id"]) as op:
                rows = client.sql("SELECT body FROM parcels WHERE id = %s", op["id"])
                op.data["intact"] = [digest(found) for (found,) in rows] == [post["digest"]]
        elif step == "spill":
            with risky(client, "spill", count=random.choice([100, 20_000])) as op:
                rows = client.sql(f"SELECT n, '{text[:100]}' FROM generate_series(1, {op['count']}) AS n ORDER BY n")
                op.data["intact"] = rows == [(n + 1, text[:100]) for n in range(op["count"])]
        elif step == "pipeline":
            texts = [text, name, text[::-1], name[::-1]]
            with risky(client, "pipeline") as op:
                with client.connect().pipeline():
                    cursors = [client.connect().execute("SELECT %s::text", [each]) for each in texts]
                op.data["intact"] = [cursor.fetchall() for cursor in cursors] == [[(each,)] for each in texts]
        else:
            with risky(client, "echo") as op:
                op.data["intact"] = send(client, "SELECT %s::text", text) == [(text,)]
        with client.op("echo") as op:
            op.data["intact"] = send(client, "SELECT %s::text FROM chains WHERE id = 0", name) == [(name,)]
        time.sleep(0.02)
        yield


def read_all(client: Client) -> Iterator[None]:
    while True:
        with client.op("inventory") as op:
            op.data["rows"] = client.sql("SELECT id, md5(body) FROM parcels")
        if op.ok:
            return
        yield
