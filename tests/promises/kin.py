"""Foreign keys and advisory locks. Children are added while their parents are deleted, made again and given other keys.

No snapshot may show a child without its parent. A tally is read and written back under an advisory lock alone, so
two holders at once would write the same number.
"""

from collections.abc import Iterator

from client import Client

PARENTS = 6
SCHEMA = [
    "CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, n int NOT NULL DEFAULT 0)",
    "CREATE TABLE heirs (id text PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE)",
    "CREATE INDEX ON heirs (parent)",
    "CREATE TABLE wards (id text, code int REFERENCES parents (code) ON DELETE SET NULL ON UPDATE CASCADE)",
    "CREATE TABLE tenants (parent int PRIMARY KEY REFERENCES parents INITIALLY DEFERRED)",
    "CREATE TABLE tally (id int PRIMARY KEY, n int)",
    "INSERT INTO tally VALUES (0, 0)",
]
ORPHANS = """
    SELECT 'heirs', parent FROM heirs WHERE parent NOT IN (SELECT id FROM parents)
    UNION ALL SELECT 'tenants', parent FROM tenants WHERE parent NOT IN (SELECT id FROM parents)
    UNION ALL SELECT 'wards', code FROM wards WHERE code IS NOT NULL AND code NOT IN (SELECT code FROM parents)"""
CHILD_WRITES = [
    *["INSERT INTO heirs VALUES ('{name}', {a})", "INSERT INTO wards VALUES ('{name}', {a})"] * 2,
    "UPDATE heirs SET id = '{name}' WHERE id = (SELECT min(id) FROM heirs WHERE parent = {a})",
    "UPDATE heirs SET parent = {b} WHERE parent = {a}",
    "INSERT INTO tenants VALUES ({a})",
    *["DELETE FROM tenants WHERE parent IN ({a}, {b})"] * 2,
]
PARENT_WRITES = [
    *["INSERT INTO parents VALUES ({a}, {b}), ({b}, {a}) ON CONFLICT DO NOTHING"] * 3,
    "DELETE FROM parents WHERE id = {a}",
    "UPDATE parents SET id = {b} WHERE id = {a}",
    "UPDATE parents SET code = {b} WHERE id = {a}",
    "UPDATE parents SET n = n + 1 WHERE id = {a}",
]
LEVELS = ["", "", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]


def write(client: Client, kind: str, choices: list[str]) -> None:
    random = client.random
    level, (a, b) = random.choice(LEVELS), random.sample(range(PARENTS), 2)
    sql = random.choice(choices).format(name=client.new_id(), a=a, b=b)
    with client.op(kind, sql=sql, level=level, expected=["23503", "23505"]) as op:
        if level:
            client.sql(f"BEGIN ISOLATION LEVEL {level}; SELECT pg_sleep({random.choice([0, 0.02])})")
        client.sql(sql)
        if level:
            client.sql(f"SELECT pg_sleep({random.choice([0, 0, 0.02, 0.3])})")
            client.commit(op)


def child(client: Client) -> Iterator[None]:
    while True:
        write(client, "adopt", CHILD_WRITES)
        yield


def parent(client: Client) -> Iterator[None]:
    while True:
        write(client, "bequeath", PARENT_WRITES)
        yield


def genealogist(client: Client) -> Iterator[None]:
    while True:
        yield from read_all(client)
        yield


def read_all(client: Client) -> Iterator[None]:
    yield from client.read_until_ok("lineage", ORPHANS)


def counter(client: Client) -> Iterator[None]:
    while True:
        # A stalled node ends the connections whose locks it could not renew.
        with client.op("tally", expected=["57P01", "broken"]) as op:
            client.sql("BEGIN; SELECT pg_advisory_xact_lock(1)")
            op.data["n"] = client.value("SELECT n + 1 FROM tally WHERE id = 0")
            client.sql(f"SELECT pg_sleep({client.random.choice([0, 0, 0.3])})")
            client.sql("UPDATE tally SET n = %s WHERE id = 0", op["n"])
            client.commit(op)
        yield
