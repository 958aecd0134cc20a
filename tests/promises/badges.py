"""Rows that are read and written by a unique code, while that code moves from one primary key to another.

So whatever a node remembers of a code's row keeps going stale. The rows are texts of marks, as in `chains`.
"""

import time
from collections.abc import Iterator

from chains import place
from client import Client

CODES, TEAMS = 12, 3  # these codes exist in every snapshot, each in the same team
SCHEMA = [
    "CREATE TABLE badges (id bigint PRIMARY KEY, code bigint UNIQUE, team bigint, marks text NOT NULL)",
    "CREATE INDEX ON badges (team)",
    f"INSERT INTO badges SELECT g, g, mod(g, {TEAMS}), '' FROM generate_series(0, {CODES - 1}) g",
    "INSERT INTO badges SELECT -g, -g, -g, '' FROM generate_series(1, 2000) g",  # so that plans take the indexes
]
UPDATE = "UPDATE badges SET marks = marks || %s WHERE code = %s RETURNING code"
UPSERT = """INSERT INTO badges (marks, code, id) VALUES (%s, %s, %s)
    ON CONFLICT (code) DO UPDATE SET marks = badges.marks || excluded.marks RETURNING code"""
BY_CODE = "SELECT code, marks FROM badges WHERE code = %s"
BY_TEAM = [
    "SELECT code, marks FROM badges WHERE team = %s",
    "SELECT code, marks FROM badges WHERE team = %s ORDER BY id DESC LIMIT 20",
    "SELECT b.code, b.marks FROM badges a JOIN badges b ON b.code = a.code WHERE a.team = %s",
]


def stamper(client: Client) -> Iterator[None]:
    """All stampers also race to be the first with a new code, which the clock names."""
    random = client.random
    while True:
        new = random.random() < 0.2
        code = CODES + int(time.monotonic() * 5) if new else random.randrange(CODES)
        upsert = new or random.random() < 0.5
        with client.op("stamp", key=code, token=None, mark=client.new_id(), upsert=upsert) as op:
            op.committing()
            values = op["mark"] + ",", code
            op.data["rows"] = (
                client.sql(UPSERT, *values, random.getrandbits(62)) if upsert else client.sql(UPDATE, *values)
            )
        yield


def gatekeeper(client: Client) -> Iterator[None]:
    while True:
        code = client.random.randrange(CODES)
        team = code % TEAMS
        query = client.random.choice([BY_CODE, BY_CODE, *BY_TEAM])
        with client.op("glance", codes=[code] if query == BY_CODE else list(range(team, CODES, TEAMS))) as op:
            rows = client.sql(query, code if query == BY_CODE else team)
            op.data["rows"] = [[found, place(marks)] for found, marks in rows]
        yield


def reissuer(client: Client) -> Iterator[None]:
    """Two codes trade their primary keys, or one gets a new key."""
    random = client.random
    while True:
        with client.op("reissue", codes=random.sample(range(CODES), 2)) as op:
            client.sql("BEGIN")
            if random.random() < 0.3:
                client.sql("UPDATE badges SET id = %s WHERE code = %s", random.getrandbits(62), op["codes"][0])
            else:
                a, b = client.sql("DELETE FROM badges WHERE code IN (%s, %s) RETURNING *", *op["codes"])
                client.sql("INSERT INTO badges VALUES (%s, %s, %s, %s), (%s, %s, %s, %s)", a[0], *b[1:], b[0], *a[1:])
            client.commit(op)
        time.sleep(random.choice([0, 0.05, 0.5]))
        yield


def read_all(client: Client) -> Iterator[None]:
    yield from client.read_until_ok("badges", "SELECT code, marks FROM badges WHERE code + 0 >= 0")
