"""A relation message must give the precision of a time, as `pg_attribute` does. Debezium chooses its unit by that."""

import os
import struct
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


def position(db):
    high, low = db.execute("SELECT pg_current_wal_lsn()").fetchone()[0].split("/")
    return int(high, 16) << 32 | int(low, 16)


def changes(url, db):
    """What the slot `s` has of the publication `p`: (operation, table, {column: text}) for each change."""
    goal, tables, found = position(db), {}, []
    with psycopg.connect(url, replication="database", autocommit=True) as own:
        pg = own.pgconn
        pg.exec_(b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')")
        while True:
            size, data = pg.get_copy_data(0)
            if size < 0:
                raise psycopg.errors.error_from_result(pg.get_result())
            data = bytes(data)
            tag, body = data[25:26].decode(), data[26:]
            if data[:1] == b"k" and struct.unpack(">Q", data[1:9])[0] >= goal:
                own.close()
                return found
            elif tag == "R":
                _, name, rest = body[4:].split(b"\0", 2)
                columns, rest = {}, rest[3:]
                while rest:
                    column, rest = rest[1:].split(b"\0", 1)
                    columns[column.decode()], rest = struct.unpack(">Ii", rest[:8]), rest[8:]
                tables[body[:4]] = name.decode(), columns
                found.append(("R", name.decode(), columns))
            elif tag == "T":
                found += [("T", tables[body[at : at + 4]][0], {}) for at in range(5, len(body), 4)]
            elif tag in ("I", "U", "D"):
                (name, columns), row, rest = tables[body[:4]], {}, body[7:]
                for column in columns:
                    end = 1 if rest[:1] == b"n" else 5 + int.from_bytes(rest[1:5])
                    row[column], rest = rest[5:end].decode() if end > 1 else None, rest[end:]
                found.append((tag, name, row))


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    precision = "" if CONTROL else "(3)"
    db.execute(f"CREATE TABLE t (id numeric(5, 2) PRIMARY KEY, made timestamp{precision}, opens time{precision})")
    db.execute("CREATE PUBLICATION p FOR TABLE t")
    db.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    db.execute("INSERT INTO t VALUES (1, '2027-01-02 10:11:12.123', '10:11:12.123')")
    columns = (
        "SELECT attname, atttypmod FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum"
    )
    expected = dict(db.execute(columns).fetchall())
    [got] = [
        {name: modifier for name, (_, modifier) in row.items()} for kind, _, row in changes(c.url(1), db) if kind == "R"
    ]
sys.exit(verdict(expected, got, got == expected))
