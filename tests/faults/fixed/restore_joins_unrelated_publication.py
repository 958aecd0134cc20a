"""An archive has the publication `cdc` of the table salaries. The target has an unrelated publication of that name, for
its table news, and a subscriber. A restore silently puts salaries into that publication, and the subscriber gets its rows.

With CONTROL=1 the archive's publication has another name."""

import os
import select
import struct
import sys
import time

import psycopg
from cluster import cli
from lib import cluster, verdict

SAVED = "payroll" if os.environ.get("CONTROL") == "1" else "cdc"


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
    where = [f"{c.root}/archive", "--url", c.url(1)]
    db.execute("CREATE TABLE salaries (id int PRIMARY KEY, amount int); INSERT INTO salaries VALUES (1, 5000)")
    db.execute(f"CREATE PUBLICATION {SAVED} FOR TABLE salaries")
    assert (said := cli("archive", "backup", *where))[0] == 0, said
    db.execute(f"DROP PUBLICATION {SAVED}; DROP TABLE salaries")
    db.execute(
        "CREATE TABLE news (id int PRIMARY KEY); CREATE PUBLICATION cdc FOR TABLE news WITH (publish = 'insert')"
    )
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    print(*(said := cli("archive", "restore", *where, "--highest-token", 0)))
    if said[0] == 0:  # Refusing the name is right too.
        db.execute("INSERT INTO salaries VALUES (2, 6000)")
    db.execute("INSERT INTO news VALUES (7)")
    tables = db.execute("SELECT tablename::text FROM pg_publication_tables WHERE pubname = 'cdc' ORDER BY 1").fetchall()
    got = [name for [name] in tables], changes(c.url(2), db, "cdc")
sys.exit(verdict((["news"], ["I 7"]), got, got == (["news"], ["I 7"])))
