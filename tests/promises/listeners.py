"""LISTEN and NOTIFY. A deferred trigger announces each of the ledger's entries on two channels.

A listener now and then notifies itself. Once it has heard that, it must have heard of all that it could read before.
"""

import time
from collections.abc import Iterator

from client import Client
from record import Op
from triggers import trigger

CHANNELS = ["first", "second"]
SCHEMA = trigger(
    "announced",
    "; ".join(f"PERFORM pg_notify('{channel}', NEW.series || ' ' || NEW.number)" for channel in CHANNELS),
    "AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW",
    kind="CONSTRAINT",
)
CUT_OFF = "08006"  # a listener that may have missed something


def hear(client: Client, session: str) -> Op:
    with client.op("hear", session=session, heard=[], unreadable=[], expected=[CUT_OFF]) as op:
        assert client.connection
        echo, echoed = client.new_id(), False
        client.sql("BEGIN")
        op.data["read"] = dict(client.sql("SELECT series, max(number) FROM entries GROUP BY series"))
        client.sql("SELECT pg_notify(%s, %s)", session, echo)
        client.sql("COMMIT")
        while not echoed:
            for note in list(client.connection.notifies(stop_after=1)):
                echoed |= note.payload == echo
                if note.channel != session:
                    series, number = note.payload.split()
                    op["heard"].append([note.channel, series, int(number)])
            for _, *entry in op["heard"][-1:]:
                if not client.sql("SELECT 1 FROM entries WHERE series = %s AND number = %s", *entry):
                    op["unreadable"].append(entry)
    return op


def listen(client: Client) -> Iterator[None]:
    """For as long as one connection lasts. libpq takes an error that comes between statements for a notice."""
    notices: list[str | None] = []
    client.connect().add_notice_handler(lambda notice: notices.append(notice.sqlstate))
    with client.op("listen", session=client.new_id(), expected=[CUT_OFF]) as start:
        client.sql("; ".join(f'LISTEN "{channel}"' for channel in [*CHANNELS, start["session"]]))
    while start.ok and client.connection:
        op = hear(client, start["session"])
        if op.outcome == "broken" and CUT_OFF in notices:
            op.outcome = CUT_OFF
        time.sleep(client.random.choice([0, 0.1, 1]))
        yield


def listener(client: Client) -> Iterator[None]:
    while True:
        yield from listen(client)
        client.close()
        yield
