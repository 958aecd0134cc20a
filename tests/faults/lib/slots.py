"""Reads the slot `s` up to the present, and confirms nothing."""

import struct

import psycopg

# Its kind, its table, and its values by column.
Change = tuple[str, str, dict[str, str | None]]


def changes(url: str, db: psycopg.Connection, publications: str = "p") -> list[Change]:
    [(present,)] = db.execute("SELECT pg_current_wal_lsn()").fetchall()
    high, low = (int(half, 16) for half in present.split("/"))
    tables: dict[bytes, tuple[str, list[str]]] = {}
    found: list[Change] = []
    with psycopg.connect(url, replication="database", autocommit=True) as own:
        pg, options = own.pgconn, f"proto_version '1', publication_names '{publications}'"
        pg.exec_(f"START_REPLICATION SLOT s LOGICAL 0/0 ({options})".encode())
        while (copied := pg.get_copy_data(0))[0] >= 0:
            data = bytes(copied[1])
            tag, body = data[25:26].decode(), data[26:]
            if data[:1] == b"k" and struct.unpack(">Q", data[1:9])[0] >= high << 32 | low:
                own.close()
                return found
            elif tag == "R":
                tables[body[:4]] = _relation(body[4:])
            elif tag == "T":
                found += [("T", tables[body[at : at + 4]][0], {}) for at in range(5, len(body), 4)]
            elif tag in ("I", "U", "D"):
                name, columns = tables[body[:4]]
                found.append((tag, name, _row(columns, body[7:])))
        result = pg.get_result()
        assert result
        raise psycopg.errors.error_from_result(result)


def in_words(found: list[Change]) -> list[str]:
    return [" ".join([tag, *(own for own in row.values() if own is not None)]) for tag, _, row in found if tag != "T"]


def _relation(body: bytes) -> tuple[str, list[str]]:
    _, name, rest = body.split(b"\0", 2)
    columns, rest = [], rest[3:]
    while rest:
        column, rest = rest[1:].split(b"\0", 1)
        columns.append(column.decode())
        rest = rest[8:]
    return name.decode(), columns


def _row(columns: list[str], rest: bytes) -> dict[str, str | None]:
    row = {}
    for column in columns:
        end = 1 if rest[:1] == b"n" else 5 + int.from_bytes(rest[1:5])
        row[column], rest = rest[5:end].decode() if end > 1 else None, rest[end:]
    assert not rest, f"values beyond the announced columns: {rest!r}"
    return row
