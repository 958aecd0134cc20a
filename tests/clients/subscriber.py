"""Two clients of logical replication: PostgreSQL itself, and one that shows each message."""

import re
import select
import struct
import time
from contextlib import contextmanager

import psycopg
from conftest import new_postgres
from psycopg import pq
from psycopg.conninfo import conninfo_to_dict, make_conninfo

PATIENCE = 240


def until(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline, what() if callable(what) else what
        time.sleep(0.05)


def one(db, sql, *params):
    return db.execute(sql, params or None).fetchone()[0]


def position(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def confirmed(db, slot):
    return position(one(db, "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = %s", slot))


def new_subscriber():
    """A PostgreSQL that connects again at once, and says at once what it has saved."""
    quick = "wal_retrieve_retry_interval=100ms", "wal_receiver_status_interval=1s", "wal_writer_delay=10ms"
    return new_postgres(" ".join(f"-c {setting}" for setting in quick))


@contextmanager
def subscription(copy, urls, name, publication, options=""):
    """It goes through the first of these nodes that answers."""
    ports = ",".join(conninfo_to_dict(url)["port"] for url in urls)
    source = make_conninfo(urls[0], host=",".join("127.0.0.1" for _ in urls), port=ports)
    copy.execute(f"CREATE SUBSCRIPTION {name} CONNECTION $${source}$$ PUBLICATION {publication} {options}")
    try:
        yield
    finally:
        copy.execute(f"DROP SUBSCRIPTION {name}")


def await_copy(source, copy, name):
    """Until the subscription has all that was committed before."""
    goal = one(source, "SELECT pg_current_wal_lsn()")

    def log():
        return one(copy, "SELECT pg_read_file(current_setting('data_directory') || '/../log')")

    def has_all():
        # Without `disable_on_error`, a lost connection only costs time.
        assert not re.search("conflict detected|duplicate key", log()), log()[-3000:]
        assert one(copy, "SELECT subenabled FROM pg_subscription WHERE subname = %s", name), log()[-3000:]
        is_copied = one(copy, "SELECT NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')")
        return is_copied and confirmed(source, name) >= position(goal)

    until(has_all, lambda: log()[-3000:])


class Stream:
    """A replication connection that reads a slot."""

    def __init__(self, url, slot, publication, start="0/0", names_columns=False):
        self.db, self.tables, self.reached = psycopg.connect(url, replication="database", autocommit=True), {}, 0
        self.pg, self.slot, self.columns, self.names_columns = self.db.pgconn, slot, {}, names_columns
        self.pg.nonblocking = 0
        options = f"proto_version '1', publication_names '{publication}'"
        self.check(self.pg.exec_(f"START_REPLICATION SLOT {slot} LOGICAL {start} ({options})".encode()))

    def __enter__(self):
        return self

    def __exit__(self, *failure):
        """Its slot is free afterwards."""
        if self.pg.transaction_status == pq.TransactionStatus.ACTIVE:
            self.pg.put_copy_end()
            while self.pg.get_copy_data(0)[0] > 0:
                pass
            while self.pg.get_result():
                pass
        self.db.close()

    def check(self, result):
        if result.status == pq.ExecStatus.FATAL_ERROR:
            self.db.close()
            raise psycopg.errors.error_from_result(result)

    def message(self):
        while not (found := self.pg.get_copy_data(1))[0]:
            assert select.select([self.pg.socket], [], [], PATIENCE)[0]
            self.pg.consume_input()
        if found[0] < 0:
            self.check(self.pg.get_result())
        return bytes(found[1])

    def confirm(self, db):
        """Waits until the slot has saved that, since a stream that ends gives up on a slow save."""

        def is_saved():
            self.pg.put_copy_data(struct.pack(">cQQQQ?", b"r", *[self.reached] * 3, 0, False))
            self.pg.flush()
            return confirmed(db, self.slot) >= self.reached

        until(is_saved, "the slot does not move on")

    def read(self, db):
        """The transactions up to the present, each as a list of its changes in words."""
        goal, transactions, self.positions, self.bytes = position(one(db, "SELECT pg_current_wal_lsn()")), [], [], 0
        while self.reached < goal:
            message = self.message()
            (at,), tag, body = struct.unpack(">Q", message[1:9]), message[25:26].decode(), message[26:]
            if message.startswith(b"k"):
                self.reached = at
                if message[-1]:
                    self.pg.put_copy_data(struct.pack(">cQQQQ?", b"r", 0, 0, 0, 0, False))
                continue
            self.bytes += 5 + len(message)
            if tag == "B":
                transactions.append([])
            elif tag == "R":
                self.note_relation(body)
            elif tag != "C":
                transactions[-1].append(self.in_words(tag, body))
                self.positions.append(at)
        return transactions

    def note_relation(self, body):
        _, name, rest = body[4:].split(b"\0", 2)
        columns, rest = [], rest[3:]
        while rest:
            column, rest = rest[1:].split(b"\0", 1)
            columns, rest = [*columns, column.decode()], rest[8:]
        self.tables[body[:4]], self.columns[body[:4]] = name.decode(), columns

    def in_words(self, tag, body):
        if tag == "T":
            return " ".join(["T", *(self.tables[body[at : at + 4]] for at in range(5, len(body), 4))])
        words, rest = [tag, self.tables[body[:4]]], body[7:]
        for column in self.columns[body[:4]]:
            end = 1 if rest[:1] == b"n" else 5 + int.from_bytes(rest[1:5])
            value = "-" if end == 1 else rest[5:end].decode()
            words, rest = [*words, f"{column}={value}" if self.names_columns else value], rest[end:]
        assert not rest
        return " ".join(words)
