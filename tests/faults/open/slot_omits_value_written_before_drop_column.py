"""A transaction inserts a row into a published table, and then drops a column. The slot sends the row without that
column's value, so a subscriber that keeps the column gets NULL. PostgreSQL sends the row as it was written.

With CONTROL=1 the column is dropped in a transaction of its own."""

import os
import select
import struct
import sys
import time

import psycopg
from lib import cluster, verdict

BETWEEN = "COMMIT; BEGIN;" if os.environ.get("CONTROL") == "1" else ""


def changes(url, db, publications):
    """The slot's changes up to now, each as its kind and its values."""
    high, low = db.execute("SELECT pg_current_wal_lsn()::text").fetchone()[0].split("/")
    goal, reached, found, deadline = int(high, 16) << 32 | int(low, 16), 0, [], time.monotonic() + 30
    with psycopg.connect(url, replication="database", autocommit=True) as reader:
        pg = reader.pgconn
        pg.nonblocking = 0
        pg.exec_(
            f"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names '{publications}')".encode()
        )
        while reached < goal:
            assert time.monotonic() < deadline, "the slot stands still"
            length, message = pg.get_copy_data(1)
            assert length >= 0, pg.get_result().error_message
            message = bytes(message)
            if length == 0:
                select.select([pg.socket], [], [], 0.3)
                pg.consume_input()
            elif message[:1] == b"k":
                (reached,) = struct.unpack(">Q", message[1:9])
            elif message[25:26] in b"IUD":
                words, rest = [message[25:26].decode()], message[33:]
                while rest:
                    end = 1 if rest[:1] == b"n" else 5 + int.from_bytes(rest[1:5])
                    words, rest = words + [rest[5:end].decode()] * (end > 1), rest[end:]
                found.append(" ".join(words))
        pg.finish()
    return found


with (
    cluster("--memory-mib 256 --row-cache-mib 16 --threads 1", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as db,
):
    db.execute("CREATE TABLE orders (id int PRIMARY KEY, note text, amount int)")
    db.execute("CREATE PUBLICATION p FOR TABLE orders")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    expected = ["I 1 fragile 70"]
    try:
        db.execute(
            f"BEGIN; INSERT INTO orders VALUES (1, 'fragile', 70); {BETWEEN} ALTER TABLE orders DROP note; COMMIT"
        )
    except (psycopg.errors.ObjectInUse, psycopg.errors.FeatureNotSupported):
        db.execute("ROLLBACK")
        expected = []  # Refusing it loses nothing.
    got = changes(c.url(2), db, "p")
sys.exit(verdict(expected, got, got == expected))
